// What a promotion and a restore find out from the fleet that their directory knows of.
#include <gmock/gmock.h>

#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

using testing::HasSubstr;

class Succession : public Fleet {
 protected:
  Succession() { join(heir); }

  void wait_for_followers() {
    stop(first);
    start_primary(first);
    ASSERT_TRUE(all_in_step());
    run_for(2s);
  }

  void commit() {
    Commit change;
    change.put("key", "value");
    acknowledged = false;
    primary->node->commit({change}, [this](const auto& results) { acknowledged = !results.front().error; });
    run_for(15s);
  }
  void TearDown() override { stop(*primary); }

  void forget_heir() {
    const auto forgotten = world.await<std::expected<void, Error>>(
        [&](auto done) { first.node->forget_follower("heir", done); });
    ASSERT_TRUE(forgotten) << forgotten.error().what();
  }

  std::expected<Version, Error> catch_up(const std::vector<std::string>& peers = {}) {
    return prepare(heir, peers);
  }
  std::string refusal(const std::vector<std::string>& peers = {}) {
    const auto reached = catch_up(peers);
    return reached ? "none" : reached.error().what();
  }

  // Accepts the stopped primary's data in place. Returns why not.
  std::string restore_refusal() {
    const FleetAccess fleet = access_from(first);
    const RestoreChecks checks{.approve = [&](const JumpPlan& plan) { check_restore(fleet, plan); }};
    std::string why = "none";
    try {
      restore_directory(first.environment, {"/db", "/state"}, std::nullopt, {}, checks);
    } catch (const Error& error) {
      why = error.what();
    }
    stop(first);
    return why;
  }

  Host& heir = add_relay("heir");
  Host& depot = add_relay("depot");
  Host& ship = add("ship");
  bool acknowledged = false;
};

TEST_F(Succession, AStaleHeirFetchesFromAMemberThatNobodyNamed) {
  join(depot);
  stop(heir);
  const Version last = write(100);
  ASSERT_TRUE(in_step(depot));
  lose_power(first);
  EXPECT_EQ(catch_up().value_or(0), last);
}

TEST_F(Succession, ItLearnsOfALaterMemberFromAnEarlierOne) {
  join(depot);
  stop(heir);
  Host& late = join(add_relay("late"));
  network.block("primary", "depot");
  const Version last = write(100);
  ASSERT_TRUE(in_step(late));
  lose_power(first);
  EXPECT_EQ(catch_up().value_or(0), last);
  EXPECT_EQ(read_known_fleet(heir.disk, "/db").list.followers.size(), 3);
}

TEST_F(Succession, AMemberThatIsDownIsNamedUntilItAnswers) {
  join(depot);
  stop(heir);
  const Version last = write(100);
  ASSERT_TRUE(in_step(depot));
  lose_power(first);
  run_for(4s);
  lose_power(depot);
  EXPECT_THAT(refusal(), HasSubstr("no word of follower \"depot\""));
  start(depot);
  EXPECT_EQ(catch_up().value_or(0), last);
}

TEST_F(Succession, AnHeirThatWasStoppedCannotKnowWhoJoinedSince) {
  stop(heir);
  join(depot);
  write();
  ASSERT_TRUE(in_step(depot));
  lose_power(first);
  run_for(3s);
  EXPECT_THAT(refusal(), HasSubstr("a follower that joined later"));
  EXPECT_EQ(refusal({depot.address()}), "none");
}

TEST_F(Succession, AnHeirThatIsStoppedJustAfterThePrimaryWentKnowsThatItOutlivedIt) {
  lose_power(first);
  stop_gracefully(heir);
  EXPECT_EQ(refusal(), "none");
}

TEST_F(Succession, APromotedNodeIsNoMemberThoughItsOldRelayReportsIt) {
  depot.options.primaries.push_back(heir.address());
  join(depot);
  stop(heir);
  heir.options.source = depot.address();
  join(heir);
  lose_power(first);
  run_for(3s);
  ASSERT_EQ(refusal(), "none");
  promote_directory(heir.environment, {"/db", "/state"}, *key);
  start_primary(heir);
  run_for(5s);
  ASSERT_TRUE(in_step(depot));
  EXPECT_EQ(read_known_fleet(depot.disk, "/db").list.followers.size(), 1);
}

TEST_F(Succession, ARunningPrimaryIsNoticed) { EXPECT_THAT(refusal(), HasSubstr("is still running")); }

TEST_F(Succession, SoIsOneThatOnlyAnotherFollowerHears) {
  join(depot);
  network.block("heir", "primary");
  EXPECT_THAT(refusal(), HasSubstr("\"depot\" still hears from a primary"));
}

TEST_F(Succession, AFollowerThatCannotBeDialledCountsOnlyIfItCallsDuringTheSurvey) {
  ship.options.primaries.push_back(heir.address());
  join(ship);
  const Version last = write();
  ASSERT_TRUE(all_in_step());
  lose_power(first);
  run_for(5s);
  stop(heir);
  stop(ship);
  EXPECT_THAT(refusal(), HasSubstr("\"ship\" (it has no --fleet-listen"));
  start(ship);
  EXPECT_EQ(catch_up().value_or(0), last);
}

TEST_F(Succession, AShipThatLeftLongBeforeMayHaveComeBackUnseen) {
  stop(join(ship));
  run_for(15s);
  lose_power(first);
  run_for(3s);
  EXPECT_THAT(refusal(), HasSubstr("no word of follower \"ship\""));
}

TEST_F(Succession, ButItIsNoObstacleToAPlannedHandover) {
  stop(join(ship));
  run_for(15s);
  stop_gracefully(first);
  run_for(1s);
  EXPECT_EQ(refusal(), "none");
}

TEST_F(Succession, NorIsOneThatHasOnlyJustLeft) {
  join(ship);
  run_for(3s);
  stop(ship);
  run_for(1s);
  stop_gracefully(first);
  run_for(1s);
  EXPECT_EQ(refusal(), "none");
}

TEST_F(Succession, NorOneThatLeftAsThePrimaryRestarted) {
  join(ship);
  run_for(3s);
  stop_gracefully(first);
  stop(ship);
  start_primary(first);
  ASSERT_TRUE(in_step(heir));
  run_for(3s);
  stop_gracefully(first);
  run_for(1s);
  EXPECT_EQ(refusal(), "none");
}

TEST_F(Succession, AfterWhichItConfirmsNothingUntilTheHeirKnowsThatItIsBack) {
  stop(join(ship));
  run_for(15s);
  stop_gracefully(first);
  run_for(1s);
  stop(heir);
  start_primary(first);
  join(ship);
  commit();
  EXPECT_FALSE(acknowledged);
  join(heir);
  run_for(3s);
  stop(heir);
  commit();
  EXPECT_TRUE(acknowledged);
}

TEST_F(Succession, UnlessTheHeirLeftTooAndItMayHaveComeBack) {
  stop(join(ship));
  run_for(15s);
  stop(heir);
  join(ship);
  write();
  stop(first);
  EXPECT_THAT(refusal(), HasSubstr("\"ship\""));
}

TEST_F(Succession, OrCommitsWaitedForFollowers) {
  stop(join(ship));
  wait_for_followers();
  run_for(15s);
  stop(first);
  run_for(1s);
  EXPECT_THAT(refusal(), HasSubstr("\"ship\""));
}

TEST_F(Succession, AFollowerThatJoinedUnseenMayHaveConfirmedCommits) {
  wait_for_followers();
  stop(heir);
  join(depot);
  forget_heir();
  write();
  lose_power(first);
  EXPECT_THAT(refusal(), HasSubstr("a follower that joined later"));
}

class Newcomer : public Succession {
 protected:
  // `depot` joins while the heir, which runs on, is cut off. Only it gets the next commit.
  Newcomer() {
    wait_for_followers();
    network.isolate("heir");
    join(depot);
    commit();
  }
};

TEST_F(Newcomer, ConfirmsNothingThatAPromotionWouldNotFind) {
  ASSERT_TRUE(in_step(depot));
  EXPECT_FALSE(acknowledged);
  EXPECT_THAT(first.status().state_reason, HasSubstr("tidemark forget"));
  stop(first);
  start_primary(first);
  commit();
  EXPECT_FALSE(acknowledged) << "after a restart";
}

TEST_F(Newcomer, CountsForGoodOnceAnEarlierMemberHasHeardOfIt) {
  network.heal();
  run_for(10s);
  network.isolate("heir");
  commit();
  ASSERT_TRUE(acknowledged);
  lose_power(first);
  lose_power(depot);
  network.heal();
  EXPECT_THAT(refusal(), HasSubstr("no word of follower \"depot\""));
}

TEST_F(Newcomer, CountsOnceTheEarlierMembersAreForgotten) {
  forget_heir();
  EXPECT_TRUE(within(2s, [&] { return acknowledged; }));
}

TEST_F(Newcomer, IsNotIntroducedByAMemberThatHasNotSavedItsList) {
  bool failing = true;
  heir.disk.set_fault_hook([&](const DiskOperation& operation) {
    return failing && operation.path.starts_with("/db/fleet") ? DiskFault::kFull : DiskFault::kNone;
  });
  network.heal();
  run_for(10s);
  network.isolate("heir");
  commit();
  EXPECT_FALSE(acknowledged);
  failing = false;
  network.heal();
  run_for(10s);
  network.isolate("heir");
  commit();
  EXPECT_TRUE(acknowledged);
  heir.disk.set_fault_hook({});
}

TEST_F(Succession, AFollowerConfirmsNothingUntilThePrimaryHasSavedItsName) {
  wait_for_followers();
  first.disk.set_fault_hook([](const DiskOperation& operation) {
    return operation.path.starts_with("/db/fleet") ? DiskFault::kFull : DiskFault::kNone;
  });
  join(depot);
  run_for(2s);
  stop(heir);
  commit();
  EXPECT_FALSE(acknowledged);
  first.disk.set_fault_hook({});
  join(heir);
  run_for(3s);
  stop(heir);
  commit();
  EXPECT_TRUE(acknowledged);
}

TEST_F(Succession, AMemberThatCannotBeDialledMayAloneKnowOfTheNewcomerThatConfirmedACommit) {
  ship.options.primaries.push_back(heir.address());
  join(ship);
  wait_for_followers();
  network.isolate("heir");
  run_for(30s);
  join(depot);
  run_for(2s);
  network.isolate("ship");
  commit();
  ASSERT_TRUE(acknowledged);
  lose_power(first);
  lose_power(depot);
  network.heal();
  run_for(5s);
  EXPECT_THAT(refusal(), HasSubstr("\"ship\" knows of later changes"));
}

TEST_F(Succession, NorDoesAMemberThatWasWipedSinceThePrimaryWentAnswerForWhatItKnew) {
  join(depot);
  wait_for_followers();
  network.isolate("heir");
  run_for(30s);
  Host& late = join(add_relay("late"));
  run_for(2s);
  network.isolate("depot");
  commit();
  ASSERT_TRUE(acknowledged);
  for (Host* host : {&first, &depot, &late}) lose_power(*host);
  depot.disk.remove_tree("/");
  network.heal();
  start(depot);
  run_for(5s);
  EXPECT_THAT(refusal(), HasSubstr("no word of follower \"depot\""));
}

TEST_F(Succession, NorOneThatWasPutBackToTheSameVersionAndAnOlderList) {
  join(depot);
  wait_for_followers();
  network.isolate("heir");
  run_for(30s);
  stop(depot);
  SimDisk old;
  old.copy_tree(depot.disk, "/db", "/db");
  join(depot);
  Host& late = join(add_relay("late"));
  run_for(2s);
  stop(depot);
  commit();
  ASSERT_TRUE(acknowledged);
  for (Host* host : {&first, &late}) lose_power(*host);
  depot.disk.copy_tree(old, "/db", "/db");
  network.heal();
  start(depot);
  run_for(5s);
  EXPECT_THAT(refusal(), HasSubstr("\"depot\" has no list"));
}

TEST_F(Succession, APromotedNodesFirstFollowerCountsThoughTheOldMembersAreGone) {
  join(depot);
  wait_for_followers();
  lose_power(first);
  lose_power(depot);
  stop(heir);
  promote_directory(heir.environment, {"/db", "/state"}, *key);
  start_primary(heir);
  run_for(5s);
  stop(heir);
  start_primary(heir);
  ship.options.primaries = {heir.address()};
  join(ship);
  commit();
  EXPECT_TRUE(acknowledged);

  lose_power(heir);
  start(depot);
  run_for(3s);
  EXPECT_TRUE(std::ranges::any_of(read_known_fleet(depot.disk, "/db").list.followers, [](const auto& each) {
    return each.second.name == "heir";
  })) << "so promoting it needs word of the lost primary";
}

TEST_F(Succession, AFollowerThatHasJustTakenANewIdIsNotMissedUnderItsOldOne) {
  ship.options.primaries.push_back(heir.address());
  stop(join(ship));
  ship.disk.remove_tree("/state");
  join(ship);
  run_for(500ms);
  lose_power(first);
  run_for(5s);
  EXPECT_EQ(refusal(), "none");
}

TEST_F(Succession, ButOneThatIsBehindDoesNotStandForANamesakeThatLeft) {
  join(ship);
  load(2000);
  ASSERT_TRUE(in_step(ship));
  stop(ship);
  Host& twin = add("twin");
  twin.options.name = "ship";
  twin.options.max_bytes_per_second = 1000;
  twin.options.primaries.push_back(heir.address());
  start(twin);
  run_for(2s);
  lose_power(first);
  run_for(5s);
  EXPECT_THAT(refusal(), HasSubstr("no word of follower \"ship\""));
}

TEST_F(Succession, AnOnlyFollowerThatSawThePrimaryGoNeedsNobody) {
  wait_for_followers();
  const Version last = write();
  lose_power(first);
  run_for(3s);
  EXPECT_EQ(catch_up().value_or(0), last);
}

TEST_F(Succession, APrimaryThatLosesItsListMakesNobodyForgetAMember) {
  join(ship);
  wait_for_followers();
  stop(ship);
  stop(first);
  for (const char* file : {"/db/fleet", "/db/fleet.ids", "/db/followers"}) first.disk.remove(file);
  start_primary(first);
  run_for(5s);
  lose_power(first);
  run_for(3s);
  EXPECT_THAT(refusal(), HasSubstr("no word of follower \"ship\""));
}

TEST_F(Succession, NorDoesOneWhoseListIsDamagedCountAStranger) {
  wait_for_followers();
  network.isolate("heir");
  stop(first);
  replace_file(first.disk, "/db/fleet", "a bad sector");
  start_primary(first);
  join(depot);
  commit();
  EXPECT_FALSE(acknowledged);
}

TEST_F(Succession, WithoutAListThePeersMustBeNamedAndAllAnswer) {
  join(depot);
  stop(first);
  for (Host* host : {&heir, &depot}) {
    stop(*host);
    host->disk.remove("/db/fleet");
  }
  start(depot);
  EXPECT_THAT(refusal(), HasSubstr("no list"));
  EXPECT_THAT(refusal({depot.address(), "gone:7"}), HasSubstr("peer \"gone:7\""));
  EXPECT_EQ(refusal({depot.address()}), "none");
}

TEST_F(Succession, AnHeirWithAnOldDiskSaysWhatItHadShown) {
  stop(heir);
  SimDisk old;
  old.copy_tree(heir.disk, "/db", "/db");
  const Version last = write();
  stop(join(heir));
  stop(first);
  heir.disk.copy_tree(old, "/db", "/db");
  EXPECT_THAT(refusal(), HasSubstr(fmt::format("this node has had version {}", last)));
}

TEST_F(Succession, ARestoreOfARolledBackMachineHearsOfWhatItsFollowersHold) {
  stop(first);
  SimDisk old;
  for (const char* path : {"/db", "/state"}) old.copy_tree(first.disk, path, path);
  start_primary(first);
  const Version last = write();
  ASSERT_TRUE(in_step(heir));
  stop(first);
  for (const char* path : {"/db", "/state"}) first.disk.copy_tree(old, path, path);
  EXPECT_THAT(restore_refusal(), HasSubstr(fmt::format("follower \"heir\" has version {}", last)));
}

TEST_F(Succession, ARestoreWithoutAWitnessNeedsEveryMember) {
  stop_gracefully(first);
  stop(heir);
  first.disk.remove_tree("/state");
  EXPECT_THAT(restore_refusal(), HasSubstr("no word of follower \"heir\""));
  start(heir);
  EXPECT_EQ(restore_refusal(), "none");
}

TEST_F(Succession, SoDoesOneWithAWitnessSinceAMemberMayHaveBeenPromoted) {
  join(ship);
  stop(heir);
  stop(first);
  EXPECT_THAT(restore_refusal(), HasSubstr("no word of follower \"heir\""));
  start(heir);
  EXPECT_EQ(restore_refusal(), "none");
}

}  // namespace
}  // namespace tidemark::fleet_test
