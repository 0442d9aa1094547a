// The start-up table of docs/internals/history.md, row by row. start_up_test.cpp checks that nodes obey it.
#include <gmock/gmock.h>

#include "history/standing.h"

namespace tidemark {
namespace {

constexpr uint64_t kEpoch = 7;
constexpr Point kShown{kEpoch, 20};
constexpr Point kLater{kEpoch, 30};

Position position_at(Version version, uint64_t epoch = kEpoch) {
  return {{.point = {epoch, version}}, std::make_shared<const Lineage>(Lineage().with({epoch, 0, 1}))};
}

WitnessRecord of_follower(Doubt doubt = Doubt::kNone) { return {.shown = kShown, .doubt = doubt}; }

WitnessRecord of_primary(Doubt doubt = Doubt::kNone, Version fenced_by = 0) {
  return {.shown = kShown, .primary = true, .doubt = doubt, .fenced_by = fenced_by};
}

struct Facts {
  std::optional<WitnessRecord> witness;
  Path witness_file;
  Path original;
  StoreDamage damage = StoreDamage::kNone;
  std::optional<Position> data;
  bool asking = false;
  std::optional<Point> vouched;
};

StartDecision decide(bool primary, const Facts& facts) {
  Standing standing({}, facts.witness);
  if (primary)
    return standing.as_primary(
        {facts.damage, facts.data, facts.asking, 0, facts.witness_file, facts.original});
  if (facts.damage == StoreDamage::kNone) standing = standing.after(event::FollowerStarted{facts.data});
  if (facts.vouched) standing = standing.after(event::Vouched{{.current = *facts.vouched}});
  return standing.as_follower({facts.damage, facts.data, facts.asking});
}

struct Row {
  Facts facts;
  Start action;
  std::string_view says;
};

void check(bool primary, const std::vector<Row>& rows) {
  for (size_t index = 0; index < rows.size(); ++index) {
    const Row& row = rows[index];
    const StartDecision decision = decide(primary, row.facts);
    EXPECT_EQ(decision.action, row.action) << "row " << index;
    EXPECT_THAT(decision.reason, testing::HasSubstr(row.says)) << "row " << index;
    EXPECT_EQ(decision.reason.empty(), row.action == Start::kServe) << "row " << index;
  }
}

TEST(StartTable, Follower) {
  const WitnessRecord sound = of_follower();
  const WitnessRecord was_behind = of_follower(Doubt::kWasBehind);
  const WitnessRecord lost_log = of_follower(Doubt::kNeedsVoucher);
  check(false,
        {
            {{.witness = sound, .data = position_at(20), .asking = true}, Start::kAsk, "asking the primary"},
            {{.witness = sound, .data = position_at(20)}, Start::kServe},
            {{.witness = sound, .data = position_at(21), .vouched = kLater}, Start::kServe},

            {{.witness = sound}, Start::kLoad, "no data yet"},
            {{.witness = sound, .data = position_at(19)}, Start::kLoad, "lacks version 20"},
            {{.witness = sound, .data = position_at(25, kEpoch + 1)}, Start::kLoad, "lacks version 20"},
            {{.witness = was_behind, .data = position_at(20)}, Start::kServe},
            {{.witness = was_behind, .data = position_at(29), .vouched = kLater},
             Start::kLoad,
             "to version 30"},
            {{.witness = was_behind, .data = position_at(30), .vouched = kLater}, Start::kServe},

            {{.data = position_at(20)}, Start::kLoad, "cannot tell"},
            {{.witness = lost_log, .data = position_at(20)}, Start::kLoad, "cannot tell"},
            {{.witness = of_primary(), .data = position_at(20)}, Start::kLoad, "cannot tell"},
            {{.data = position_at(29), .vouched = kLater}, Start::kLoad, "to version 30"},
            {{.data = position_at(30), .vouched = kLater}, Start::kServe},
            {{.witness = lost_log, .data = position_at(30), .vouched = kLater}, Start::kServe},

            {{.damage = StoreDamage::kLog}, Start::kCutLog, "last sound version"},
            {{.witness = sound, .damage = StoreDamage::kWhole}, Start::kStartOver, "snapshot"},
            {{.witness = of_primary(), .damage = StoreDamage::kWhole}, Start::kExit, "not thrown away"},
            {{.damage = StoreDamage::kWhole}, Start::kExit, "not thrown away"},
        });
}

TEST(StartTable, Primary) {
  const WitnessRecord sound = of_primary();
  check(
      true,
      {
          {{.witness = sound, .data = position_at(20)}, Start::kServe},
          {{.witness = sound, .data = position_at(21)}, Start::kServe},
          {{.witness = sound, .data = position_at(20), .asking = true}, Start::kAsk, "asking its followers"},
          {{.witness = sound, .data = position_at(19, kEpoch + 1), .asking = true},
           Start::kFence,
           "lacks version 20"},

          {{.witness = sound, .data = position_at(19)}, Start::kMend, "lacks version 20"},
          {{.witness = sound, .data = position_at(25, kEpoch + 1)}, Start::kFence, "lacks version 20"},
          {{.original = "/old", .data = position_at(20)}, Start::kFence, "a copy of /old"},
          {{.witness_file = "/w", .data = position_at(20)}, Start::kFence, "witness /w is missing"},
          {{.witness = WitnessRecord{.shown = kShown, .primary = true, .copied = true},
            .data = position_at(20)},
           Start::kFence,
           "was copied"},
          {{.witness = WitnessRecord{.header = position_at(30).header, .primary = true},
            .data = position_at(20)},
           Start::kFence,
           "version 30"},
          {{.witness = of_follower(), .data = position_at(20)}, Start::kFence, "used by a follower"},
          {{.witness = of_primary(Doubt::kNone, 40), .data = position_at(20)}, Start::kFence, "version 40"},
          {{.witness = of_primary(Doubt::kNeedsVoucher), .data = position_at(20)},
           Start::kFence,
           "did not finish"},

          {{.witness = sound, .damage = StoreDamage::kLog, .data = position_at(20)}, Start::kMend, "its log"},
          {{.damage = StoreDamage::kLog, .data = position_at(20)}, Start::kFence, "is missing"},
          {{.witness = sound, .damage = StoreDamage::kWhole}, Start::kExit, "damaged"},
      });
}

TEST(StartTable, DataIsDoubtedUnlessASoundWitnessIsInIt) {
  const auto doubt_of = [](const std::optional<WitnessRecord>& witness, const std::optional<Position>& data) {
    return Standing({}, witness).after(event::FollowerStarted{data}).record().doubt;
  };
  EXPECT_EQ(doubt_of(of_follower(), position_at(20)), Doubt::kNone);
  EXPECT_EQ(doubt_of(of_follower(), position_at(19)), Doubt::kWasBehind);
  EXPECT_EQ(doubt_of(of_follower(), {}), Doubt::kWasBehind);
  EXPECT_EQ(doubt_of(of_follower(Doubt::kWasBehind), position_at(30)), Doubt::kWasBehind);
  EXPECT_EQ(doubt_of(of_follower(Doubt::kNeedsVoucher), position_at(19)), Doubt::kNeedsVoucher);
  EXPECT_EQ(doubt_of({}, position_at(20)), Doubt::kNeedsVoucher);
}

}  // namespace
}  // namespace tidemark
