// When a follower keeps its source, and whom it dials, on plain facts.
#include "fleet/tree/source_choice.h"

#include <gtest/gtest.h>

#include "fleet/uplink/full_disk.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

constexpr FleetTuning kTuning;

class Judging : public testing::Test {
 protected:
  [[nodiscard]] Course course() const { return judge_source(facts, kTuning).course; }
  [[nodiscard]] Duration patience() const { return judge_source(facts, kTuning).patience; }

  SourceFacts facts{.state = NodeState::kCatchingUp, .depth = 1};
};

TEST_F(Judging, ASilentSourceIsReplacedAndAtLastDropped) {
  facts.round_trip = 100ms;
  facts.silence = 1300ms;
  EXPECT_EQ(course(), Course::kStay);
  facts.silence = 1800ms;
  EXPECT_EQ(course(), Course::kDialAhead);
  facts.silence = 2s;
  EXPECT_EQ(course(), Course::kSearch);
  facts.silence = 75s;
  EXPECT_EQ(course(), Course::kSearch);
  facts.silence = 91s;
  EXPECT_EQ(course(), Course::kDrop);
}

TEST_F(Judging, OneThatHasFallbacksTriesThemSooner) {
  facts.round_trip = 100ms;
  facts.has_fallbacks = true;
  facts.silence = 650ms;
  EXPECT_EQ(course(), Course::kStay);
  facts.silence = 750ms;
  EXPECT_EQ(course(), Course::kFallBack);
  facts.at_stake = 1s;
  EXPECT_EQ(course(), Course::kStay);
  facts.silence = 3s;
  EXPECT_EQ(course(), Course::kSearch);
}

TEST_F(Judging, ASourceIsJudgedByWhatItDelivers) {
  using enum Course;
  using enum Limit;
  SourceDelivery& got = facts.delivery;
  const auto late = [&](Duration time) { got.late_for = time; };
  const auto relay_is = [&](FollowState state) { facts.follow_state = state; };
  constexpr auto kCatchingUp = FollowState::kCatchingUp;
  const struct {
    std::string_view name;
    std::function<void()> change;
    Limit limit;
    Course course;
  } rows[] = {
      {"a relay in step that sends a tenth", [] {}, kSource, kLookForAny},
      {"or nothing", [&] { got.rate = 0; }, kSource, kLookForAny},
      {"too soon to tell", [&] { late(2s); }, kNone, kStay},
      {"a long link gets time to start", [&] { facts.round_trip = 600ms; }, kNone, kStay},
      {"in step", [&] { facts.state = NodeState::kInStep; }, kNone, kStay},
      {"nearly through", [&] { got.nearly_through = true; }, kNone, kStay},
      {"its own work", [&] { got.busy = 0.6; }, kFollower, kStay},
      {"its own full disk", [&] { facts.state = NodeState::kNoSpace; }, kFollower, kStay},
      {"a ship's link is full", [&] { got.rate = 5e6; }, kLink, kStay},
      {"also below a late relay", [&] { got.rate = 5e6, relay_is(kCatchingUp); }, kLink, kStay},
      {"as fast, but under the rate of change", [&] { got.rate = 5e6, got.rate_in_step = 50e6; }, kSource,
       kLookForAny},
      {"its own cap", [&] { facts.max_rate = 30'000; }, kLink, kStay},
      {"far below its cap", [&] { facts.max_rate = 1'000'000; }, kSource, kLookForAny},
      {"paced, with more than it needs", [&] { facts.pace = 10s, late(30s), got.rate_in_step = 5e3; }, kLink,
       kStay},
      {"by satellite, with more than it needs", [&] { facts.round_trip = 600ms, late(9s), got.rate = 1e6; },
       kLink, kStay},
      {"by satellite, with a tenth", [&] { facts.round_trip = 600ms, late(9s); }, kSource, kLookForAny},
      {"its last pulse is old", [&] { relay_is(kCatchingUp), got.no_recent_pulse = facts.tied = true; },
       kLink, kStay},
      {"paced, with a tenth", [&] { facts.pace = 10s, late(30s); }, kSource, kLookForAny},
      {"it cannot compare", [&] { facts.tied = true; }, kLink, kStay},
      {"nor below the primary", [&] { facts.depth = 0; }, kLink, kStay},
      {"whose encoder is slow", [&] { facts.depth = 0, got.source_waits = true; }, kSource, kStay},
      {"a relay that encodes gets longer", [&] { got.source_waits = true; }, kSource, kStay},
      {"but not for ever", [&] { got.source_waits = true, late(6s); }, kSource, kLookForAny},
      {"unless it nearly fills the link", [&] { got.source_waits = true, late(1h), got.rate = 4e6; }, kSource,
       kStay},
      {"a late relay", [&] { relay_is(kCatchingUp), late(4s); }, kSource, kLookForBetter},
      {"the highest of a late branch goes first", [&] { relay_is(kCatchingUp), late(4s), facts.depth = 2; },
       kSource, kStay},
      {"one that stays late", [&] { relay_is(kCatchingUp), late(11min); }, kSource, kLookForAny},
      {"the second slow relay", [&] { got.moves = 1, got.rates_elsewhere = {20e3, 0}; }, kSource, kStay},
      {"is left a little later", [&] { got.moves = 1, got.rates_elsewhere = {20e3, 0}, late(6s); }, kSource,
       kLookForAny},
      {"three alike show the link", [&] { got.rates_elsewhere = {25e3, 15e3}, late(5min); }, kLink, kStay},
      {"which is tried again at long last", [&] { got.rates_elsewhere = {25e3, 15e3}, late(7min); }, kLink,
       kLookForAny},
      {"a relay that is slower still", [&] { got.rates_elsewhere = {90e3, 90e3}; }, kSource, kLookForAny},
      {"no other is to be had", [&] { got.looked = true; }, kLink, kLookForAny},
      {"all are slow", [&] { got.moves = 2, got.source_waits = true, late(5min); }, kSource, kStay},
      {"a cut-off relay's body goes on",
       [&] { relay_is(FollowState::kCutOff), facts.in_transfer = true, got.rate = 5e6; }, kLink, kStay},
  };
  for (const auto& row : rows) {
    facts = {.state = NodeState::kCatchingUp,
             .depth = 1,
             .delivery = {.rate = 20e3, .late_for = 3s, .rate_in_step = 200e3}};
    row.change();
    EXPECT_EQ(limit_name(judge_source(facts, kTuning).limit), limit_name(row.limit)) << row.name;
    EXPECT_EQ(course(), row.course) << row.name;
  }
}

TEST_F(Judging, ARelayThatIsCutOffIsLeftAsSoonHoweverOftenThatHappens) {
  facts.follow_state = FollowState::kCutOff;
  facts.delivery.moves = 100;
  EXPECT_EQ(course(), Course::kLookForAny);
  EXPECT_EQ(patience(), kTuning.silence_limit);
}

TEST_F(Judging, ASourceThatWithholdsVersionsIsDropped) {
  facts.withheld = 5s;
  EXPECT_EQ(course(), Course::kDrop);
}

TEST(Dialling, TheOldRelayGetsATurnOnlyInALongSearchThatNoPrimaryHasAnswered) {
  SearchFacts facts{.addresses = 2, .had_relay = true, .searched = 1s, .turn = 2};
  EXPECT_EQ(choose_dial(facts, kTuning).address, 0);
  facts.searched = 4s;
  EXPECT_EQ(choose_dial(facts, kTuning).address, std::nullopt);
  facts.redirects = 1;
  EXPECT_EQ(choose_dial(facts, kTuning).address, 0);
  EXPECT_EQ(choose_dial(facts, kTuning).approach, Approach::kConfigured);
  facts.redirects = 3;
  EXPECT_EQ(choose_dial(facts, kTuning).approach, Approach::kInsisting);
  facts.tied = true;
  EXPECT_EQ(choose_dial(facts, kTuning).approach, Approach::kTied);
}

TEST(Dialling, InALongSearchThePrimaryIsDialledWithEachOfTheOthersAndBetweenThem) {
  SearchFacts facts{.addresses = 3, .had_relay = true, .searched = 4s, .primary = 1};
  std::string dialled;
  for (; facts.turn < 16; ++facts.turn) {
    const NextDial next = choose_dial(facts, kTuning);
    dialled += (next.address ? std::to_string(*next.address) : "relay") + (next.with_the_next ? "+" : " ");
  }
  EXPECT_EQ(dialled, "1 1+2 1 1+0 1 1+2 1 1+0 1 1+relay 1 ");
}

TEST_F(Judging, AFollowerThatCannotWriteStillLeavesACutOffRelay) {
  facts.follow_state = FollowState::kCutOff;
  for (const NodeState state : {NodeState::kNoSpace, NodeState::kFailed}) {
    facts.state = state;
    EXPECT_EQ(course(), Course::kLookForAny);
  }
}

TEST(FullDisk, TriesAgainIfItWasOfferedLessThanTheNewest) {
  FullDisk disk;
  const Instant start = Instant() + 1h;
  EXPECT_FALSE(disk.time_to_try(true, 29, start));
  EXPECT_TRUE(disk.time_to_try(true, 29, start + 1s));
  disk.offered(27);
  EXPECT_TRUE(disk.time_to_try(true, 29, start + 2s));
  disk.offered(29);
  EXPECT_FALSE(disk.time_to_try(true, 29, start + 1h));
}

TEST(FullDisk, RepeatsATryThatEarlierPartsHaveStopped) {
  FullDisk disk;
  const Instant start = Instant() + 1h;
  EXPECT_FALSE(disk.time_to_try(true, 29, start));
  EXPECT_TRUE(disk.time_to_try(true, 29, start + 1h));
  EXPECT_FALSE(disk.time_to_try(true, 29, start + 1h + 1s, Obstacle::kEarlierParts));
  EXPECT_TRUE(disk.time_to_try(true, 29, start + 1h + 1s, Obstacle::kYieldingParts));
  EXPECT_TRUE(disk.time_to_try(true, 29, start + 2h, Obstacle::kEarlierParts));
  EXPECT_FALSE(disk.time_to_try(true, 29, start + 3h, Obstacle::kOwnSize));
}

}  // namespace
}  // namespace tidemark
