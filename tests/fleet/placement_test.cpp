// The policy that shapes the tree, on plain facts.
#include "fleet/tree/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "fleet/tree/loss_record.h"
#include "fleet/tree/reshaping.h"

namespace tidemark {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Shape : public testing::Test {
 protected:
  TreeNode& add(uint64_t id, uint64_t parent, uint32_t capacity = 2) {
    ++node(parent).load;
    return nodes[id] = {.id = id, .parent = parent, .address = std::to_string(id), .capacity = capacity};
  }
  TreeNode& node(uint64_t id) { return id == source.id ? source : nodes.at(id); }
  [[nodiscard]] FleetTree tree() const {
    std::vector<TreeNode> followers;
    for (const auto& [id, each] : nodes) followers.push_back(each);
    return {source, depth, followers};
  }
  // The source's own id if it takes the applicant.
  [[nodiscard]] std::vector<uint64_t> sent_to(const Applicant& applicant) const {
    Placer placer(tree());
    const Placement placement = placer.place(applicant);
    if (placement.taken) return {source.id};
    std::vector<uint64_t> ids;
    for (const auto* relay : placement.relays) ids.push_back(relay->id);
    return ids;
  }
  // Follows advice until there is none, and returns how much there was.
  size_t settle() {
    size_t moves = 0;
    for (std::vector<Advice> all; !(all = reshape(tree())).empty() && moves < 10'000;) {
      for (const Advice& advice : all) {
        --node(std::exchange(node(advice.follower).parent, advice.to)).load;
        ++node(advice.to).load;
        ++moves;
      }
    }
    return moves;
  }
  [[nodiscard]] unsigned deepest() const { return tree().places().back().depth; }
  void chain(uint64_t length) {
    for (uint64_t id = 1; id <= length; ++id) add(id, id - 1);
  }

  TreeNode source{.capacity = 2};
  unsigned depth = 0;
  std::map<uint64_t, TreeNode> nodes;
};

TEST_F(Shape, ASourceTakesFollowersUntilItIsFullAndThenOffersItsHighestEmptiestRelays) {
  add(1, 0);
  EXPECT_THAT(sent_to({.id = 9}), ElementsAre(0));
  add(2, 0);
  add(3, 1);
  EXPECT_THAT(sent_to({.id = 9}), ElementsAre(2, 1, 3));
}

TEST_F(Shape, RelaysThatAreFullLateOrMayBeDeadComeLast) {
  source.capacity = 4;
  add(1, 0).load = 2;
  add(2, 0).unsure = true;
  add(3, 0).follow_state = FollowState::kCatchingUp;
  add(4, 0).follow_state = FollowState::kCutOff;
  add(5, 2);
  EXPECT_THAT(sent_to({.id = 9}), ElementsAre(3, 2, 5));
  EXPECT_THAT(sent_to({.id = 9, .patient = true}), ElementsAre(2, 5));
  EXPECT_THAT(sent_to({.id = 9, .last_source = 1, .resumes_at = 1}), ElementsAre(1, 3, 2));
  EXPECT_THAT(sent_to({.id = 9, .resumes_at = 0}), ElementsAre(0));
}

TEST_F(Shape, ARelayThatLoadsTwoFollowersSendsEmptyOnesToThem) {
  const Applicant empty{.id = 9, .lack = Lack::kSnapshot};
  source.capacity = 8;
  depth = 1;
  add(1, 0).follow_state = FollowState::kCatchingUp;
  EXPECT_THAT(sent_to(empty), ElementsAre(0));
  add(2, 0).follow_state = FollowState::kCatchingUp;
  EXPECT_THAT(sent_to(empty), ElementsAre(1, 2));
  EXPECT_THAT(sent_to({.id = 9}), ElementsAre(0));
  EXPECT_THAT(sent_to({.id = 9, .lack = Lack::kDelta}), ElementsAre(0));
  EXPECT_THAT(sent_to({.id = 9, .lack = Lack::kSnapshot, .resumes_at = 0}), ElementsAre(0));

  node(1).round_trip_ms = 600;
  node(2).lossy = true;
  EXPECT_THAT(sent_to(empty), ElementsAre(0));
}

TEST_F(Shape, AnEmptyCrowdIsSpreadSoThatNoRelaySendsManyCopies) {
  source.capacity = 8;
  for (uint64_t id = 1; id <= 8; ++id) add(id, 0, 8);
  // Two relays have all the free places of the first level.
  for (uint64_t id = 9; id <= 60; ++id) add(id, id <= 56 ? 1 + (id - 9) / 8 : 7 + id % 2, 8);
  for (uint64_t id = 100; id < 130; ++id)
    add(id, sent_to({.id = id, .lack = Lack::kSnapshot}).at(0), 0).follow_state = FollowState::kCatchingUp;
  const FleetTree after = tree();
  for (const PlacedNode& relay : after.places().subspan(1)) EXPECT_LE(relay.late_branches, 3) << relay.id;
  EXPECT_EQ(deepest(), 3);
}

TEST_F(Shape, ASmallCrowdTakesFewOfThePrimarysBranches) {
  source.capacity = 8;
  for (uint64_t id = 1; id <= 8; ++id) add(id, 0, 8);
  for (uint64_t id = 9; id <= 40; ++id) add(id, 1 + id % 8, 8);
  for (uint64_t id = 100; id < 116; ++id)
    add(id, sent_to({.id = id, .lack = Lack::kSnapshot}).at(0), 0).follow_state = FollowState::kCatchingUp;
  const FleetTree after = tree();
  EXPECT_LE(after.source().late_branches, 6);
  for (const PlacedNode& relay : after.places().subspan(1)) EXPECT_LE(relay.late_branches, 3) << relay.id;
}

TEST_F(Shape, AReturningShipGetsARelayThatIsFreeAndWarmAndElseItsOwn) {
  source.capacity = 4;
  for (uint64_t id = 1; id <= 4; ++id) add(id, 0, 8);
  add(5, 1, 0).follow_state = FollowState::kCatchingUp;
  node(2).cold = true;
  Applicant ship{.id = 9, .lack = Lack::kDelta};
  EXPECT_THAT(sent_to(ship), ElementsAre(3, 4, 2));
  ship.last_source = 4;
  EXPECT_THAT(sent_to(ship), ElementsAre(4, 3, 2));
  ship.last_source = 1;
  EXPECT_THAT(sent_to(ship), ElementsAre(3, 4, 2));
  EXPECT_THAT(sent_to({.id = 9, .last_source = 4}), ElementsAre(2, 3, 4));
}

TEST_F(Shape, ARelayThatWasLeftAsSlowComesLastButForStepsIfItKeepsAnotherInStep) {
  add(1, 0).slow = true;
  add(2, 0);
  add(3, 2, 0);
  add(4, 2, 0);
  EXPECT_THAT(sent_to({.id = 9}), ElementsAre(2, 1));
  add(5, 2, 0);
  EXPECT_EQ(settle(), 0);
  add(6, 1, 0);
  EXPECT_THAT(sent_to({.id = 9}), ElementsAre(1, 2));
  node(2).capacity = 4;
  EXPECT_THAT(sent_to({.id = 9, .lack = Lack::kDelta}), ElementsAre(2, 1));
}

TEST_F(Shape, NobodyGoesFromOneSlowRelayToAnother) {
  add(1, 0).slow = true;
  add(2, 0).slow = true;
  const std::vector<std::string> avoid{"1"};
  Applicant ship{.id = 9, .lack = Lack::kDelta, .avoid = avoid, .complains = true};
  EXPECT_THAT(sent_to(ship), IsEmpty());
  ship.lack = Lack::kSteps;
  EXPECT_THAT(sent_to(ship), ElementsAre(0));
  node(2).slow = false;
  EXPECT_THAT(sent_to(ship), ElementsAre(2));
  add(3, 2, 0).follow_state = FollowState::kCatchingUp;
  ship.lack = Lack::kDelta;
  EXPECT_THAT(sent_to(ship), IsEmpty()) << "nor to one that is as busy";
}

TEST_F(Shape, TheShipsOfACrowdAreOfferedDifferentRelaysToFallBackOn) {
  source.capacity = 8;
  for (uint64_t id = 1; id <= 400; ++id) add(id, (id - 1) / 8, 8);
  Placer placer(tree());
  std::set<uint64_t> offered;
  for (uint64_t id = 1000; id < 1012; ++id) {
    for (const PlacedNode* relay : placer.place({.id = id, .lack = Lack::kDelta}).relays)
      offered.insert(relay->id);
  }
  EXPECT_EQ(offered.size(), 36);
}

TEST_F(Shape, ACrowdIsSpreadOverMachinesWhateverRelaysItHad) {
  source.capacity = 8;
  for (uint64_t id = 1; id <= 90; ++id)
    add(id, (id - 1) / 8, 8).address = fmt::format("host{}:{}", id % 9, id);
  for (const bool rebuilt : {false, true}) {
    Placer placer(tree());
    std::map<uint64_t, unsigned> on_host;
    for (uint64_t ship = 0; ship < 10; ++ship) {
      if (rebuilt) placer = Placer(tree());
      const uint64_t relay =
          placer.place({.id = 100 + ship, .lack = Lack::kDelta, .last_source = 90 - 9 * (ship % 8)})
              .relays.at(0)
              ->id;
      if (rebuilt) add(100 + ship, relay, 0).follow_state = FollowState::kCatchingUp;
      ++on_host[relay % 9];
    }
    EXPECT_EQ(on_host[0], 4);
  }
}

TEST_F(Shape, ThePrimaryLeavesMostOfACrowdToIdleRelays) {
  source.capacity = 16;
  for (uint64_t id = 1; id <= 4; ++id) add(id, 0);
  for (uint64_t id = 10; id < 18; ++id)
    add(id, sent_to({.id = id, .lack = Lack::kDelta}).at(0), 0).follow_state = FollowState::kCatchingUp;
  EXPECT_EQ(source.load, 8);
  for (uint64_t id = 1; id <= 4; ++id) EXPECT_EQ(node(id).load, 1);
}

TEST_F(Shape, ACrowdAmongTenThousandCostsEachCallerTheSameAsAmongAThousand) {
  for (const Lack lack : {Lack::kSteps, Lack::kDelta, Lack::kSnapshot}) {
    for (const uint64_t relays : {750, 7500}) {
      source = {.capacity = 8};
      nodes.clear();
      for (uint64_t id = 1; id <= relays; ++id) add(id, (id - 1) / 8, 8);
      const uint64_t ships = relays / 3;
      size_t work = 0;
      for (uint64_t id = relays + 1; id <= relays + ships;) {
        Placer placer(tree());
        for (; id <= relays + ships && !placer.worn(); ++id) {
          const uint64_t relay = placer.place({.id = id, .lack = lack}).relays.at(0)->id;
          add(id, relay, 0).follow_state = FollowState::kCatchingUp;
        }
        work += placer.tree().places().size() + placer.rankings();
      }
      EXPECT_LT(work / ships, 150) << relays;
      const FleetTree after = tree();
      EXPECT_LE(after.places().back().depth, least_depth(after) + (lack == Lack::kSteps ? 0 : 1));
      for (const PlacedNode& relay : after.places())
        ASSERT_LE(relay.late_children, lack == Lack::kDelta ? 1 : 8) << relay.id;
    }
  }
}

TEST_F(Shape, NobodyIsSentBelowItselfOrBelowARelayThatFailedIt) {
  chain(3);
  add(4, 0);
  add(5, 4);
  const std::vector<std::string> avoid{"4"};
  EXPECT_THAT(sent_to({.id = 2, .avoid = avoid}), ElementsAre(1));
  EXPECT_THAT(sent_to({.id = 9, .approach = Approach::kTied, .feeds_the_source = true}), IsEmpty());
}

TEST_F(Shape, ReportsThatFormNoTreeAreLeftOut) {
  add(1, 0);
  nodes[2] = {.id = 2, .parent = 3};
  nodes[3] = {.id = 3, .parent = 2};
  nodes[0] = {.id = 0, .parent = 1};
  EXPECT_EQ(tree().places().size(), 2);
}

TEST_F(Shape, ASourceThatIsNotInStepTakesOnlyThoseThatItCanHelp) {
  source.follow_state = FollowState::kCatchingUp;
  EXPECT_THAT(sent_to({.id = 9, .approach = Approach::kRedirected}), ElementsAre(0));
  EXPECT_THAT(sent_to({.id = 9, .approach = Approach::kRemembered}), IsEmpty());
  EXPECT_THAT(sent_to({.id = 9, .patient = true}), IsEmpty());
  source.follow_state = FollowState::kCutOff;
  EXPECT_THAT(sent_to({.id = 9}), ElementsAre(0));
  EXPECT_THAT(sent_to({.id = 9, .gains_nothing_now = true}), IsEmpty());
  EXPECT_THAT(sent_to({.id = 9, .approach = Approach::kRedirected}), IsEmpty());
  EXPECT_THAT(sent_to({.id = 9, .approach = Approach::kInsisting}), ElementsAre(0));
}

TEST_F(Shape, AFarRelayFeedsOnlyThoseAsFar) {
  add(1, 0).round_trip_ms = 100;
  add(2, 0, 0);
  EXPECT_THAT(sent_to({.id = 9}), ElementsAre(0));
  EXPECT_THAT(sent_to({.id = 9, .round_trip_ms = 100}), ElementsAre(1));
}

TEST_F(Shape, ARelayOnALossyLinkFeedsNobodyAndLosesThoseThatItHas) {
  add(1, 0).lossy = true;
  add(2, 1);
  add(3, 0, 0);
  EXPECT_THAT(sent_to({.id = 9}), ElementsAre(0));
  EXPECT_EQ(settle(), 0);
  node(3).capacity = 2;
  EXPECT_EQ(settle(), 1);
  EXPECT_EQ(node(2).parent, 3);
}

TEST_F(Shape, ASourceWhoseEveryLinkIsLossyStillFeedsABoundedNumber) {
  for (uint64_t id = 1; id <= 40; ++id) add(id, sent_to({.id = id}).front()).lossy = true;
  settle();
  EXPECT_LE(source.load, 2 * source.capacity);
}

TEST_F(Shape, ARelayGetsThePlaceOfAPlainFollower) {
  add(1, 0, 0);
  add(2, 0, 0);
  EXPECT_THAT(sent_to({.id = 3, .patient = true}), IsEmpty());
  EXPECT_THAT(sent_to({.id = 3, .patient = true, .relays = true}), ElementsAre(0));
  add(3, 0);
  node(1).movable = false;
  EXPECT_EQ(settle(), 1);
  EXPECT_EQ(node(2).parent, 3);
}

TEST_F(Shape, ThePrimaryRelievesARelayThatHasNoneBelowIt) {
  add(1, 0);
  add(2, 0);
  for (uint64_t id = 3; id <= 6; ++id) add(id, 1, 0);
  EXPECT_EQ(settle(), 2);
  EXPECT_EQ(node(2).load, 2);
}

TEST_F(Shape, NoBranchIsMovedForAFollowerThatIsOnlyCatchingUp) {
  add(1, 0);
  add(2, 0);
  add(3, 1);
  add(4, 2);
  TreeNode& ship = add(5, 0, 0);
  ship.follow_state = FollowState::kCatchingUp;
  ship.movable = false;
  EXPECT_EQ(settle(), 0);
  ship.follow_state = FollowState::kInStep;
  ship.movable = true;
  EXPECT_EQ(settle(), 1);
  EXPECT_NE(ship.parent, 0);
}

TEST_F(Shape, ASourceTakesOnlySoManyForTheRestOfTheirBodies) {
  const Applicant orphan{.id = 9, .lack = Lack::kDelta, .resumes_at = 0};
  for (uint64_t id = 1; id <= 3; ++id) add(id, 0);
  EXPECT_THAT(sent_to(orphan), ElementsAre(0));
  add(4, 0);
  EXPECT_THAT(sent_to(orphan), ElementsAre(1, 2, 3));
}

TEST_F(Shape, OneMoveLiftsAWholeBranch) {
  chain(4);
  const std::vector<Advice> advice = reshape(tree());
  ASSERT_EQ(advice.size(), 1);
  EXPECT_EQ(advice[0].follower, 3);
  EXPECT_THAT(advice[0].addresses, IsEmpty());
  depth = 1;
  EXPECT_THAT(reshape(tree()), IsEmpty());
}

TEST_F(Shape, NobodyIsLiftedToARelayThatIsItselfOnlyOnItsWay) {
  chain(7);
  const std::vector<Advice> all = reshape(tree());
  ASSERT_GT(all.size(), 1);
  for (const Advice& advice : all) EXPECT_LT(advice.to, all.front().follower);
}

TEST_F(Shape, NoBranchIsLiftedDuringATransferOrAgainstItsWill) {
  chain(3);
  node(3).follow_state = FollowState::kCatchingUp;
  EXPECT_EQ(settle(), 0);
  node(3).follow_state = FollowState::kInStep;
  node(2).movable = node(3).movable = false;
  EXPECT_EQ(settle(), 0);
}

TEST_F(Shape, NoBranchIsLiftedToAShip) {
  chain(3);
  add(4, 1, 0);
  add(5, 0).round_trip_ms = 100;
  EXPECT_EQ(settle(), 0);
  node(5).round_trip_ms = 1;
  EXPECT_EQ(settle(), 1);
  EXPECT_EQ(deepest(), 2);
}

TEST_F(Shape, AnyTreeOfAThousandSettlesAtMostFiveDeep) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    std::mt19937 random(seed);
    source = {.capacity = 8};
    nodes.clear();
    for (uint64_t id = 1; id <= 999; ++id) {
      uint64_t parent = random() % id;
      while (node(parent).capacity == 0) parent = node(parent).parent;
      add(id, parent, random() % 10 < 7 ? 8 : 0);
    }
    ASSERT_GT(deepest(), 7);
    EXPECT_LT(settle(), 500) << seed;
    EXPECT_LE(deepest(), 5) << seed;
    EXPECT_EQ(tree().places().size(), 1000) << seed;
  }
}

class Losses : public testing::Test {
 protected:
  bool after(unsigned reports, uint32_t loss_permille) {
    row.link.loss_permille = loss_permille;
    for (; reports > 0; --reports) record_.take(row);
    return record_.lossy();
  }

  FollowerRow row{.state = NodeState::kInStep, .link = {.round_trip_ms = 100, .connections = 1}};

 private:
  LossRecord record_;
};

TEST_F(Losses, ALinkIsLossyUntilItHasLongBeenSound) {
  EXPECT_TRUE(after(20, 5));
  EXPECT_TRUE(after(20, 0));
  EXPECT_FALSE(after(120, 0));
  EXPECT_FALSE(after(10, 10));
}

TEST_F(Losses, ThoseOfABodyOrOfAShortLinkDoNotCount) {
  row.transfer.kind = TransferKind::kSnapshot;
  EXPECT_FALSE(after(100, 50));
  row.transfer = {};
  EXPECT_FALSE(after(9, 50));
  row.link.round_trip_ms = 1;
  EXPECT_FALSE(after(100, 50));
}

}  // namespace
}  // namespace tidemark
