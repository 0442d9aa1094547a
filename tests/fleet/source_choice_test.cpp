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
  facts.silence = 1800ms;
  EXPECT_EQ(course(), Course::kStay);
  facts.silence = 2s;
  EXPECT_EQ(course(), Course::kSearch);
  facts.silence = 75s;
  EXPECT_EQ(course(), Course::kSearch);
  facts.silence = 91s;
  EXPECT_EQ(course(), Course::kDrop);
}

TEST_F(Judging, ALateRelayIsLeftOnlyIfThatCanHelp) {
  EXPECT_EQ(course(), Course::kStay);
  facts.follow_state = FollowState::kCatchingUp;
  EXPECT_EQ(course(), Course::kLookForBetter);
  const SourceFacts starved = facts;
  for (const auto& change : std::initializer_list<std::function<void()>>{
           [&] { facts.state = NodeState::kInStep; }, [&] { facts.state = NodeState::kNoSpace; },
           [&] { facts.backlog = 2s; }, [&] { facts.in_transfer = true; }, [&] { facts.depth = 0; }}) {
    facts = starved;
    change();
    EXPECT_EQ(course(), Course::kStay);
  }
}

TEST_F(Judging, TheHighestOfALateBranchGoesFirstAndEachFutileMoveDoublesTheWait) {
  facts.follow_state = FollowState::kCatchingUp;
  const Duration highest = patience();
  facts.futile_moves = 2;
  EXPECT_EQ(patience(), 4 * highest);
  facts.futile_moves = 0;
  facts.depth = 2;
  EXPECT_GT(patience(), highest);
}

TEST_F(Judging, ARelayThatIsCutOffIsLeftAsSoonHoweverOftenThatHappens) {
  facts.follow_state = FollowState::kCutOff;
  facts.futile_moves = 100;
  EXPECT_EQ(course(), Course::kLookForAny);
  EXPECT_EQ(patience(), kTuning.silence_limit);
}

TEST_F(Judging, ARelayThatSendsNothingNeedsAReason) {
  facts.without_data = 3s;
  EXPECT_EQ(course(), Course::kLookForAny);
  facts.making_a_body = true;
  EXPECT_EQ(course(), Course::kStay);
  facts.without_data = 13s;
  EXPECT_EQ(course(), Course::kLookForAny);
  facts.futile_moves = 1;
  EXPECT_EQ(course(), Course::kStay);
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

TEST(Dialling, InALongSearchThePrimaryIsDialledJustBeforeEachOfTheOthers) {
  SearchFacts facts{.addresses = 3, .had_relay = true, .searched = 4s, .primary = 1};
  std::vector<std::optional<size_t>> dialled;
  for (; facts.turn < 11; ++facts.turn) {
    const NextDial next = choose_dial(facts, kTuning);
    dialled.push_back(next.address);
    EXPECT_EQ(next.head_start, next.address == 1);
  }
  EXPECT_EQ(dialled, (std::vector<std::optional<size_t>>{1, 2, 1, 0, 1, 2, 1, 0, 1, std::nullopt, 1}));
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
