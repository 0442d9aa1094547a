// Each row of the table of faults in docs/internals/group-protocol.md, for each shape of group that it
// applies to.
#include "sim/group/drills.h"
#include "sim/group_scenario.h"

namespace tidemark::sim {
namespace {

class FaultTable : public Group {
 protected:
  // A drill draws its details, so it is run several times.
  void drill(void (Drills::*run)(), std::initializer_list<size_t> sizes,
             std::initializer_list<bool> with_etcd = {true, false}) {
    settings.clients = 2;
    settings.commit_gap = 200ms;
    for (const size_t members : sizes) {
      for (const bool etcd : with_etcd) {
        SCOPED_TRACE(fmt::format("{} members, {} etcd", members, etcd ? "with" : "without"));
        settings.members = members;
        settings.etcd = etcd;
        Region& region = begin();
        Suspects suspects(region);
        Drills drills(region, suspects);
        for (int turn = 0; turn < 8; ++turn) ASSERT_NO_THROW((drills.*run)());
        region.converge();
        EXPECT_EQ(region.followers.front().extra_snapshots(), 0);
      }
    }
  }
  Region& begin_pair(bool etcd) {
    settings.members = 2;
    settings.etcd = etcd;
    settings.followers = 0;  // or one might fence a side
    return begin();
  }
};

TEST_F(FaultTable, AnyOrAllRestart) { drill(&Drills::restart_any, {2, 3, 5}); }

TEST_F(FaultTable, OneIsEmptied) { drill(&Drills::empty_one, {2, 3, 5}); }

TEST_F(FaultTable, AMinorityDies) { drill(&Drills::lose_c, {3, 5}); }

TEST_F(FaultTable, ACloneIsOnTheOtherSideOfASplit) { drill(&Drills::split_with_a_clone, {2, 3, 5}); }

TEST_F(FaultTable, OthersRestartWhileOneIsAway) { drill(&Drills::restart_while_c_is_away, {3, 5}); }

TEST_F(FaultTable, EtcdIsDown) { drill(&Drills::restart_while_etcd_is_down, {2, 3, 5}, {true}); }

TEST_F(FaultTable, AnotherRestartsBeforeOneIsAway) { drill(&Drills::restart_before_c_is_away, {3, 5}); }

TEST_F(FaultTable, ASecondDiesAndTheFirstReturns) { drill(&Drills::lose_b_while_c_is_away, {3}); }

TEST_F(FaultTable, OneOfAPairDies) { drill(&Drills::lose_one_of_two, {2}); }

TEST_F(FaultTable, ThatSurvivorRestarts) { drill(&Drills::restart_the_survivor, {2}); }

TEST_F(FaultTable, APairIsFarApart) {
  settings.round_trip = 100ms;
  for (const auto run : {&Drills::restart_any, &Drills::lose_one_of_two, &Drills::restart_the_survivor})
    drill(run, {2}, {false});
}

TEST_F(FaultTable, OneOfThreeIsToldToTakeOverAfterAnother) { drill(&Drills::tell_a_and_then_b, {3}); }

TEST_F(FaultTable, EtcdLetsOnlyOneOfAPairTakeOver) {
  Region& region = begin_pair(true);
  region.network.isolate("m0");
  EXPECT_TRUE(take_over(region.members[0]));
  EXPECT_FALSE(take_over(region.members[1]));
  EXPECT_TRUE(region.commits_within(10s));
  region.network.heal();
  goes_on();
}

// Each claims a term before the other has recorded its first entry.
TEST_F(FaultTable, EtcdLetsOnlyOneTakeOverIfBothAreToldAtOnce) {
  Region& region = begin_pair(true);
  region.network.isolate("m0");
  region.run_for(2s);
  for (Machine& member : region.members) {
    region.hang_disk(member, 300ms,
                     [](const DiskOperation& operation) { return operation.path.contains("entries"); });
    member.node()->takeover(false, [](const auto& /*taken*/) {});
    region.run_for(100ms);
  }
  region.run_for(500ms);
  EXPECT_NE(group_of(region.members[0]).alone, group_of(region.members[1]).alone);
  region.run_for(5s);
  region.network.heal();
  goes_on();
}

// The rest are the limits. They also show that a region notices a fork.

TEST_F(FaultTable, WithoutEtcdAPairForksIfBothAreToldToTakeOver) {
  Region& region = begin_pair(false);
  region.converge();
  region.network.isolate("m0");
  for (Machine& member : region.members) EXPECT_TRUE(take_over(member));
  const CommitResult one = commit_on(region.members[0]);
  const CommitResult other = commit_on(region.members[1]);
  EXPECT_FALSE(one.error || other.error);
  EXPECT_NE(one.version, other.version);
}

TEST_F(FaultTable, APairForksIfTheOldPrimaryMeetsTheSurvivorsOldDisk) {
  Region& region = begin_pair(false);
  Machine& old = *region.primary();
  Machine& survivor = *region.standbys().front();
  SimDisk snapshot;
  snapshot.copy_tree(survivor.disk, "/", "/");
  region.stop(old, Stop::kPowerLoss);
  ASSERT_TRUE(take_over(survivor));
  region.run_for(5s);
  region.put_back(survivor, snapshot);
  for (Machine& member : region.members) region.start(member);
  EXPECT_THROW(region.run_for(30s), Violation);
}

TEST_F(FaultTable, TwoSuspectsOfThreeLoseCommits) {
  settings.etcd = false;
  settings.followers = 0;
  Region& region = begin();
  const std::array holders{region.primary(), region.standbys().front()};
  std::array<SimDisk, 2> snapshots;
  region.stop(*region.standbys().back(), Stop::kPowerLoss);
  for (size_t i = 0; i < holders.size(); ++i) snapshots[i].copy_tree(holders[i]->disk, "/", "/");
  region.run_for(2s);
  for (size_t i = 0; i < holders.size(); ++i) region.put_back(*holders[i], snapshots[i]);
  for (Machine& member : region.members) region.start(member);
  EXPECT_THROW(region.run_for(30s), Violation);
}

}  // namespace
}  // namespace tidemark::sim
