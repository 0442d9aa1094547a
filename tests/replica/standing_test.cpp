// Standing, exhaustively: every event in every state, and every life of a node in a small world.
#include "history/standing.h"

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "history/witness_slot.h"

namespace tidemark {
namespace {

using enum Standing::State;

const Lineage kOld = Lineage().with({7, 0, 1});
const Lineage kNew = kOld.with({8, 2, 100});  // a promotion that abandons version 3

Position at(Version version) {
  static const auto old_lineage = std::make_shared<const Lineage>(kOld);
  static const auto new_lineage = std::make_shared<const Lineage>(kNew);
  const LineagePtr& lineage = version < 100 ? old_lineage : new_lineage;
  return {{.point = lineage->point_at(version)}, lineage};
}

std::optional<Position> data_at(Version version) {
  return version == 0 ? std::nullopt : std::optional(at(version));
}

Standing restarted(const Standing& standing) {
  return {{}, standing.state() == kUnknown ? std::nullopt : std::optional(standing.record())};
}

TEST(Standing, EveryEventInEveryState) {
  const auto with = [](WitnessRecord record) {
    record.shown = at(2).point();
    return Standing({}, record);
  };
  constexpr std::string_view kLetters = "-CLFXSBPN";  // in the order of State
  const std::vector<Standing> states{Standing({}, std::nullopt),
                                     with({.primary = true, .copied = true}),
                                     with({.primary = true}),
                                     with({.primary = true, .fenced_by = 9}),
                                     with({.primary = true, .doubt = Doubt::kNeedsVoucher}),
                                     with({}),
                                     with({.doubt = Doubt::kWasBehind}),
                                     with({.doubt = Doubt::kWasPrimary}),
                                     with({.doubt = Doubt::kNeedsVoucher})};
  using namespace event;
  const FollowerStarted whole{at(2)};
  const Vouched vouched{{.current = at(2).point()}, at(2)};
  const std::vector<std::pair<std::string_view, std::vector<Any>>> rows{
      {"-CLFXSBPN", {}},
      {"LCLFXLXXX", {Created{at(2).point()}}},
      {"-CCCCCCCC", {FoundCopied()}},
      {"-CXFXNNNN", {GivingUpData()}},
      {"LLLLLLLLL", {event::Restored{true, at(1).point(), 1}}},
      {"SSSSSSSSS", {event::Restored{false, at(1).point(), 1}}},
      {"NNPPNSBPN", {whole}},
      {"NNNNNBBNN", {FollowerStarted{at(1)}}},
      {"NNPPNSBPN",
       {whole, Advanced{at(3)}, FollowerPublished{at(3)}, TookNewId{5}, VouchedAgain(), LostTime()}},
      {"NNPPNSBPN", {whole, Settled{.current = at(2), .asking = true}}},
      {"NNPPNSBPN", {whole, Settled{.current = at(2), .has_readers = false}}},
      {"NNPPNSBPN", {whole, Settled{at(2)}}},
      {"SSSSSSSSS", {whole, vouched, Settled{at(2)}}},
      {"NNPPNSBPN", {whole, Vouched{{.current = at(3).point()}, at(2)}, Settled{at(2)}}},
      {"NNPPNSBPN", {whole, Vouched{{.current = at(100).point()}, at(2)}, Settled{at(2)}}},
      {"NNNNNBBNN",
       {whole, Vouched{{.current = at(3).point(), .noted = at(3).point(), .noted_restore_id = 1}}}},
      {"-CLFXSBPN", {PrimaryStarted{2}, VersionsSpent{9}, Published{at(3).point()}}},
      {"-CLLXSBPN", {FenceLifted(), KeyReplaced{1}}},
      {"NNPPNSBPN", {whole, Overruled()}},
      {"-CFFFSBPN", {Contradicted{5}}},
      {"-CLFXSBPN", {GroupContradicted{at(3).header}, FoundedGroup(), MemberShows(), MemberWentBack()}},
      {"LXLFXLXXX", {BecameMember()}},
      {"LLLLLLLLL", {BecameMember(), TakingRefill{.target = at(3), .first = true}}},
      {"SSSSNSBPN", {LibraryOpened{3}}},
  };
  std::set<size_t> tried;
  for (size_t row = 0; row < rows.size(); ++row) {
    std::string reached;
    for (Standing standing : states) {
      for (const Any& each : rows[row].second) {
        standing = standing.after(each);
        tried.insert(each.index());
      }
      reached += kLetters.at(static_cast<size_t>(standing.state()));
    }
    EXPECT_EQ(reached, rows[row].first) << "row " << row;
  }
  EXPECT_EQ(tried.size(), std::variant_size_v<Any>);
}

TEST(Standing, NamesTheInvariantThatAStepBreaks) {
  const WitnessRecord sound{.shown = at(2).point(), .restore_id = 5, .primary = true};
  const auto broken = [&](const std::function<void(WitnessRecord&)>& before) {
    WitnessRecord was = sound;
    before(was);
    return !Standing({}, was).broken_by(event::Published(), Standing({}, sound)).empty();
  };
  EXPECT_FALSE(broken([](WitnessRecord& was) { was.shown = at(1).point(); }));
  EXPECT_TRUE(broken([](WitnessRecord& was) { was.shown = at(3).point(); }));
  EXPECT_TRUE(broken([](WitnessRecord& was) { was.restore_id = 6; }));
  EXPECT_TRUE(broken([](WitnessRecord& was) { was.copied = true; }));
  EXPECT_TRUE(broken([](WitnessRecord& was) { was.fenced_by = 9; }));
  EXPECT_TRUE(broken([](WitnessRecord& was) { was.doubt = Doubt::kNeedsVoucher; }));
}

// Visits each world that the steps can reach, once. Returns how many there are.
template <class World>
size_t explore(const World& first) {
  std::map<std::string, std::vector<World>> seen;
  size_t count = 0;
  for (std::deque<std::pair<World, std::string>> open{{first, ""}}; !open.empty(); open.pop_front()) {
    const auto& [world, path] = open.front();
    if (const std::string_view wrong = world.wrong(); !wrong.empty()) {
      ADD_FAILURE() << wrong << " after" << path;
      break;
    }
    ++count;
    world.for_each_step([&](std::string_view name, const auto& step) {
      World next = world;
      step(next);
      auto& alike = seen[next.key() + WitnessSlot{.record = next.standing.record()}.encode()];
      if (std::ranges::find(alike, next) != alike.end()) return;
      alike.push_back(next);
      open.emplace_back(std::move(next), fmt::format("{}, {}", path, name));
    });
  }
  return count;
}

struct Image {
  Standing standing;
  Version data = 0;
  uint64_t made_ms = 0;
  bool operator==(const Image&) const = default;
};

struct FollowerWorld {
  static constexpr int kMostFaults = 2;
  struct Shown {
    Version version = 0;
    uint64_t restore_id = 0;
    auto operator<=>(const Shown&) const = default;
  };

  Standing standing{{}, std::nullopt};
  Version data = 0;
  uint64_t data_restore_id = 0;
  bool asking = true;
  Version primary = 3;
  Shown noted;  // by that primary
  Shown shown;  // to readers
  uint64_t clock = 0;
  std::optional<Image> image;
  int faults = 0;
  bool rolled_back = false;  // and the only fault
  bool went_back = false;    // under the present restore id

  bool operator==(const FollowerWorld&) const = default;
  [[nodiscard]] std::string key() const {
    return fmt::format("{} {} {} {} {} {} {}", data, primary, noted.version, shown.version, faults, asking,
                       image ? image->data : 9);
  }

  [[nodiscard]] std::string_view wrong() const {
    if (went_back && !rolled_back) return "it went back unreported";
    const bool in_touch = standing.has_voucher() && data == primary && data == 101;
    if (in_touch && went_back) return "it never reported its rollback";
    if (in_touch && !asking && !standing.serves()) return "it is current, and does not serve";
    return {};
  }

  [[nodiscard]] Draw draw() const { return {clock}; }

  // As the engine does after any change.
  void settle() {
    if (data != 0) {
      data_restore_id = standing.promised_restore_id();
      if (standing.may_leave_history(at(data))) data_restore_id = next_restore_id(data_restore_id, draw());
      standing = standing.after(event::Advanced{at(data), data_restore_id})
                     .after(event::FollowerPublished{at(data), data_restore_id});
    }
    standing = standing.after(event::Settled{data_at(data), asking});
    clock = std::max(clock, standing.promised_restore_id());
    if (!standing.serves()) return;
    const bool same_id = shown.version != 0 && shown.restore_id >= data_restore_id;
    went_back = same_id && (went_back || !at(data).includes(at(shown.version).point()));
    shown = {data, std::max(shown.restore_id, data_restore_id)};
    if (standing.has_voucher()) noted = shown;
  }

  void start(const Standing& from) {
    standing = restarted(from).after(event::FollowerStarted{data_at(data), data_restore_id, draw()});
    asking = true;
    settle();
  }

  void vouch() {
    const Voucher voucher{.current = at(primary).point(),
                          .noted = noted.version == 0 ? Point() : at(noted.version).point(),
                          .noted_restore_id = noted.restore_id};
    standing = standing.after(event::Vouched{voucher, data_at(data), draw()});
    settle();
  }

  void for_each_step(const auto& take) const {
    take("restart", [](FollowerWorld& next) { next.start(next.standing); });
    take("stop asking", [](FollowerWorld& next) {
      next.asking = false;
      next.settle();
    });
    if (!standing.has_voucher()) take("voucher", [](FollowerWorld& next) { next.vouch(); });
    for (const Version version : {1, 2, 3, 100, 101}) {
      if (version <= data || version > primary) continue;
      take(fmt::format("get {}", version), [&](FollowerWorld& next) {
        next.data = version;
        next.settle();
      });
    }
    if (primary < 100) {
      take("promotion", [](FollowerWorld& next) {
        next.primary = 101;
        next.noted = {};
      });
    }
    if (!image)
      take("image", [](FollowerWorld& next) { next.image = {restarted(next.standing), next.data}; });
    if (faults < kMostFaults && !rolled_back) for_each_fault(take);
  }

  void for_each_fault(const auto& take) const {
    const auto fault = [&](std::string_view name, const Standing& witness, bool old_data,
                           bool unseen = false) {
      take(name, [&](FollowerWorld& next) {
        ++next.faults;
        next.rolled_back = unseen;
        if (old_data && image) {
          next.data = image->data;
          next.data_restore_id = image->data == 0 ? 0 : image->standing.record().restore_id;
        }
        next.start(witness);
      });
    };
    fault("lose the witness", Standing({}, std::nullopt), false);
    if (!image) return;
    fault("put the data back", standing, true);
    fault("put both back", image->standing.after(event::FoundCopied()), true);
    // Its primary has a note of all that it showed, or was promoted since.
    if (faults == 0 && (noted == shown || (noted == Shown() && primary > 100 && data < 100)))
      fault("roll the volume back", image->standing, true, true);
  }
};

TEST(Standing, NoLifeOfAFollowerGoesBackUnreported) {
  FollowerWorld first;
  first.start(first.standing);
  EXPECT_GT(explore(first), 10'000);
}

struct PrimaryWorld {
  static constexpr uint64_t kMostSteps = 8;

  Standing standing = Standing({}, std::nullopt).after(event::Created{at(1).point()});
  Version data = 1;
  uint64_t made_ms = 0;
  uint64_t now_ms = 0;
  std::set<Version> given;
  Version acknowledged = 1;  // since the last restore or rollback
  std::optional<Image> image;
  bool starting = false;
  bool contradicted = false;
  bool gave_twice = false;

  bool operator==(const PrimaryWorld&) const = default;
  [[nodiscard]] std::string key() const {
    return fmt::format("{} {} {} {} {}", data, made_ms, now_ms, acknowledged, image ? image->data : 0);
  }

  [[nodiscard]] Position place() const { return {{.point = {7, data}}, at(1).lineage}; }
  [[nodiscard]] bool serves() const { return standing.as_primary({.data = place()}).action == Start::kServe; }

  [[nodiscard]] std::string_view wrong() const {
    if (gave_twice) return "it gave a version out twice";
    if (serves() && (data < acknowledged || contradicted))
      return "it serves without commits that it knows of";
    if (!serves() && !contradicted && standing.state() == kLeading && data >= standing.record().shown.version)
      return "it raises a false alarm";
    return {};
  }

  void commit() {
    const Skip skip = std::exchange(starting, false) ? standing.skip_at_start(data, made_ms, {now_ms * 1000})
                                                     : standing.skip_after(data).value_or(Skip());
    acknowledged = data = std::max(data, skip.up_to) + 1;
    made_ms = now_ms;
    gave_twice = !given.insert(data).second;
    standing = standing.after(event::Published{place().point()});
  }

  void for_each_step(const auto& take_at_once) const {
    if (now_ms == kMostSteps) return;
    const auto take = [&](std::string_view name, const auto& step) {
      take_at_once(name, [&](PrimaryWorld& next) {
        ++next.now_ms;
        step(next);
      });
    };
    const auto put_data_back = [&](PrimaryWorld& next) {
      next.data = image.value().data;
      next.made_ms = image.value().made_ms;
    };
    if (serves()) take("commit", [](PrimaryWorld& next) { next.commit(); });
    take("contradict", [](PrimaryWorld& next) {
      next.contradicted = true;
      next.standing = next.standing.after(event::Contradicted{next.data + 1});
    });
    take("restore", [](PrimaryWorld& next) {
      next.standing = next.standing.after(event::Restored{.primary = true,
                                                          .point = next.place().point(),
                                                          .restore_id = next.now_ms,
                                                          .spent = next.now_ms * 1000});
      next.acknowledged = next.data;
      next.contradicted = false;
    });
    if (!image)
      return take("image", [](PrimaryWorld& next) { next.image = {next.standing, next.data, next.made_ms}; });
    take("put the data back", put_data_back);
    take("put both back", [&](PrimaryWorld& next) {
      put_data_back(next);
      next.standing = image.value().standing.after(event::FoundCopied());
    });
    take("roll the volume back", [&](PrimaryWorld& next) {
      put_data_back(next);
      next.standing = image.value().standing;
      next.acknowledged = 0;
      next.contradicted = false;
      next.starting = true;
    });
  }
};

TEST(Standing, NoLifeOfAPrimaryHidesALossOrGivesAVersionTwice) { EXPECT_GT(explore(PrimaryWorld()), 10'000); }

}  // namespace
}  // namespace tidemark
