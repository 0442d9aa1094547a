// An operator's takeover, where the group is in more trouble than one dead member.
#include "sim/group_scenario.h"

namespace tidemark::sim {
namespace {

using testing::HasSubstr;

class Takeover : public Group {
 protected:
  Takeover() {
    settings.etcd = false;
    settings.members = 2;
    settings.followers = 0;
  }

  std::string refusal(Machine& machine, bool force) {
    const auto taken = take_over(machine, force);
    return !taken && taken.error().code() == Code::kReadOnly ? taken.error().what() : "not refused";
  }

  // Of three. Returns that standby, which has restarted, and the other.
  static std::pair<Machine*, Machine*> lose_primary_with_one_standby_behind(Region& region) {
    Machine& old = *region.primary();
    const std::vector<Machine*> standbys = region.standbys();
    region.stop(*standbys.front(), Stop::kKill);
    region.run_for(1s);
    region.stop(old, Stop::kPowerLoss);
    region.start(*standbys.front());
    region.run_for(2s);
    return {standbys.front(), standbys.back()};
  }

  static void leave_no_room_for_puts(Region& region, const std::vector<Machine*>& machines) {
    region.converge();
    for (Machine* machine : machines) machine->disk.set_capacity(machine->disk.bytes_in_use() + (256 << 10));
    region.run_for(3s);
  }

  CommitResult put_on(Machine& machine) {
    Commit commit;
    commit.put("berth", machine.name);
    return send(machine, commit);
  }
};

TEST_F(Takeover, IsNotPutOffBySlowSyncsBeforeAnIdleTime) {
  settings.etcd = true;
  settings.members = 3;
  Region& region = begin();
  region.converge();
  Machine& old = *region.primary();
  for (Machine* standby : region.standbys()) {
    standby->disk.set_fault_hook([&region](const DiskOperation& operation) {
      if (operation.kind == DiskOperation::Kind::kSync && operation.path.contains("entries"))
        region.scheduler.sleep(700ms);
      return DiskFault::kNone;
    });
  }
  for (int commits = 0; commits < 4; ++commits) EXPECT_FALSE(put_on(old).error);
  region.run_for(1s);
  for (Machine* standby : region.standbys()) standby->disk.set_fault_hook({});
  region.run_for(10s);
  region.stop(old, Stop::kPowerLoss);
  EXPECT_LT(time_to_resume(old), 2s);
}

TEST_F(Takeover, ChangesNothingInASoundGroup) {
  Region& region = begin();
  Machine& primary = *region.primary();
  for (const bool force : {false, true}) {
    EXPECT_TRUE(take_over(primary, force));
    EXPECT_THAT(refusal(*region.standbys().front(), force), HasSubstr("switchover"));
  }
  EXPECT_EQ(primary.node()->demotions(), 0);
}

TEST_F(Takeover, EndsOnTheChosenMemberThoughAnotherHoldsMore) {
  settings.members = 3;
  for (const bool force : {false, true}) {
    Region& region = begin();
    Machine& old = *region.primary();
    Machine& behind = *region.standbys().front();
    region.network.isolate(behind.name);
    region.run_for(1s);
    region.stop(old, Stop::kPowerLoss);
    if (force) region.restart(behind, Stop::kKill, 10ms);
    region.network.heal();
    region.run_for(100ms);
    EXPECT_TRUE(take_over(behind, force)) << region.describe();
    EXPECT_EQ(region.primary(), &behind);
    region.converge();
  }
}

TEST_F(Takeover, ByForceEndsOnTheChosenMemberThoughTwoOthersHoldMore) {
  settings.members = 5;
  for (int round = 0; round < 8; ++round) {
    settings.etcd = round % 2 == 0;
    Region& region = begin();
    const std::vector<Machine*> standbys = region.standbys();
    Machine& behind = *standbys.front();
    region.network.isolate(behind.name);
    region.run_for(1s + round * 7ms);
    for (Machine& machine : region.members) region.stop(machine, Stop::kKill);
    region.network.heal();
    for (size_t back = 0; back < 3; ++back) region.start(*standbys[back]);
    region.run_for(3s + round * 11ms);
    EXPECT_TRUE(take_over(behind, true)) << region.describe();
    EXPECT_EQ(region.primary(), &behind);
    region.converge();
  }
}

TEST_F(Takeover, EndsOnTheChosenMemberThoughTheFirstSwitchoverFails) {
  settings.members = 3;
  settings.etcd = true;
  Region& region = begin();
  Machine& old = *region.primary();
  Machine& behind = *region.standbys().front();
  Machine& ahead = *region.standbys().back();
  region.network.isolate(behind.name);
  region.run_for(1s);
  region.stop(old, Stop::kPowerLoss);
  region.restart(behind, Stop::kKill, 10ms);
  region.network.heal();
  region.run_for(100ms);
  bool cut = false;
  std::function<void()> watch = [&] {
    if (region.primary() != &ahead) return region.scheduler.after(100us, watch);
    cut = true;
    region.coordinator.down = true;
    region.scheduler.after(1s, [&] { region.coordinator.down = false; });
  };
  watch();
  EXPECT_TRUE(take_over(behind, true)) << region.describe();
  ASSERT_TRUE(cut);
  EXPECT_EQ(region.primary(), &behind);
  region.converge();
}

// The third seat is away by then.
TEST_F(Takeover, PassesNobodyOverWhenItIsHandedBack) {
  settings.round_trip = 50ms;  // or the seat would be confirmed again between two reports
  settings.members = 3;
  settings.etcd = true;
  Region& region = begin();
  const auto [behind, ahead] = lose_primary_with_one_standby_behind(region);
  std::optional<bool> taken;
  behind->node()->takeover(true, [&](const auto& result) { taken = result.has_value(); });
  const uint64_t term = group_of(*ahead).term;
  ASSERT_TRUE(region.run_until([&] { return group_of(*ahead).term > term; }));
  region.coordinator.down = true;
  region.run_for(6s);
  ASSERT_EQ(region.primary(), ahead);
  ASSERT_EQ(std::ranges::count(group_of(*behind).members, Seat::kAway, &GroupRow::seat), 1);
  region.coordinator.down = false;
  EXPECT_FALSE(region.run_until([&] { return !row_of(*ahead, *ahead).counts; }, 3s));
  region.run_for(5s);
  EXPECT_EQ(taken, true);
}

TEST_F(Takeover, ThatWasRefusedIsNotCarriedOutByAMemberThatWakesLater) {
  settings.members = 3;
  Region& region = begin();
  const auto [behind, ahead] = lose_primary_with_one_standby_behind(region);
  region.scheduler.after(500ms, [&] { ahead->pause_for(12s); });
  EXPECT_FALSE(take_over(*behind, true));
  EXPECT_FALSE(region.commits_within(20s));
}

TEST_F(Takeover, ThatIsStillToBeHandedBackYieldsToASwitchover) {
  settings.members = 3;
  settings.etcd = true;
  Region& region = begin();
  const auto [behind, ahead] = lose_primary_with_one_standby_behind(region);
  behind->node()->takeover(true, [](const auto& /*result*/) {});
  ASSERT_TRUE(region.run_until([&] { return region.primary() == ahead; }));
  region.coordinator.down = true;
  region.run_for(1s);
  EXPECT_TRUE(
      await<std::string>([&](auto done) { ahead->node()->switchover(ahead->name, std::move(done)); }));
  region.coordinator.down = false;
  region.run_for(15s);
  EXPECT_EQ(region.primary(), ahead);
}

// Whichever is heard first, the other's dial went into the partition.
TEST_F(Takeover, IsNotNeededSoonAfterAPartitionEnds) {
  Region& region = begin();
  Machine& primary = *region.primary();
  for (Duration outage = 3s; outage < 4500ms; outage += 100ms) {
    region.network.isolate(region.standbys().front()->name);
    region.run_for(outage);
    region.network.heal();
    EXPECT_TRUE(region.run_until([&] { return group_of(primary).has_majority; }, 2s));
    goes_on();
  }
}

TEST_F(Takeover, LetsAPrimaryGoOnWithoutAStandbyThatHasNoRoomForPuts) {
  for (const bool force : {false, true}) {
    Region& region = begin();
    Machine& primary = *region.primary();
    Machine& standby = *region.standbys().front();
    leave_no_room_for_puts(region, {&standby});
    ASSERT_TRUE(put_on(primary).error);
    EXPECT_TRUE(take_over(primary, force));
    for (int second = 0; second < 10; ++second, region.run_for(1s)) EXPECT_FALSE(put_on(primary).error);
    standby.disk.set_capacity(uint64_t{1} << 40);
    become_whole();
  }
}

TEST_F(Takeover, EndsThoughTheLinkToTheOtherIsSlowerThanTheLoad) {
  settings.group.window_bytes = 256 << 10;
  Region& region = begin();
  Machine& primary = *region.primary();
  Machine& standby = *region.standbys().front();
  region.converge();
  region.stop(standby, Stop::kKill);
  ASSERT_TRUE(take_over(primary));
  // 100 kB a second, which leaves no queue. It is past the region's checks, which know only its own clients.
  const auto load_for = [&](Duration time) {
    for (; time > 0s && group_of(primary).alone; time -= 20ms, region.scheduler.run_for(20ms)) {
      Commit commit;
      commit.put("scan", std::string(2000, 's'));
      primary.node()->commit({commit}, [](const auto& /*results*/) {});
    }
  };
  load_for(5s);
  region.network.set_conditions(standby.name, {.bytes_per_second = 60'000});
  region.start(standby);
  load_for(10s);
  EXPECT_THAT(primary.status().state_reason, HasSubstr("commits are slowed until " + standby.name));
  load_for(40s);
  EXPECT_FALSE(group_of(primary).alone);
  region.scheduler.run_for(3s);
  EXPECT_GT(group_of(primary).commit_wait_ms, 2000);
}

TEST_F(Takeover, IsRefusedOnAStandbyThatHasSaidThatItStops) {
  Region& region = begin();
  Machine& primary = *region.primary();
  Machine& standby = *region.standbys().front();
  standby.node()->hand_over([](const auto& /*behind*/) {});
  region.run_for(1s);
  region.stop(primary, Stop::kKill);
  EXPECT_THAT(refusal(standby, false), HasSubstr("is stopping"));
}

TEST_F(Takeover, IsAwaitedByAFollowerThatSaysWhy) {
  settings.followers = 1;
  Region& region = begin();
  Machine& primary = *region.primary();
  region.stop(*region.standbys().front(), Stop::kKill);
  region.run_for(10s);
  EXPECT_THAT(region.followers.front().status().state_reason, HasSubstr("a pair waits"));
  ASSERT_TRUE(take_over(primary));
  region.run_for(5s);
  EXPECT_EQ(region.followers.front().status().state, NodeState::kInStep);
}

// The new primary has the patches only of its own commits.
TEST_F(Takeover, IsCrossedByABlindDelta) {
  settings.members = 3;
  settings.followers = 2;
  settings.keys = 15000;
  settings.fleet.caches_for_patches = 0;
  Region& region = begin();
  // Long enough that many leaves then change only a little. The others go whole.
  region.run_for(120s);
  Machine& away = region.followers.front();
  region.stop(away, Stop::kKill);
  region.run_for(3s);
  Machine& heir = *region.standbys().front();
  region.stop(*region.primary(), Stop::kPowerLoss);
  region.run_for(2s);
  ASSERT_TRUE(take_over(heir));
  region.run_for(25s);
  region.start(away);
  region.converge();
  EXPECT_EQ(away.status().blind_deltas, 1);
  EXPECT_EQ(away.status().transfers_refused, 0);
}

TEST_F(Takeover, FailsWhereItCannotMakeRoomForPuts) {
  settings.members = 3;
  Region& region = begin();
  leave_no_room_for_puts(region, region.standbys());
  const auto taken = take_over(*region.primary());
  ASSERT_FALSE(taken);
  EXPECT_EQ(taken.error().code(), Code::kNoSpace);
  EXPECT_THAT(taken.error().what(), HasSubstr(region.standbys().front()->name));
  EXPECT_TRUE(put_on(*region.primary()).error);
}

TEST_F(Takeover, ByForceIsNotAdvisedToOneThatMayHaveBeenPassedOver) {
  Region& region = begin();
  Machine& old = *region.primary();
  Machine& heir = *region.standbys().front();
  region.stop(old, Stop::kPowerLoss);
  ASSERT_TRUE(take_over(heir));
  ASSERT_TRUE(region.commits_within(5s));
  region.network.isolate(old.name);
  region.start(old);
  region.restart(heir, Stop::kKill, 10ms);
  region.run_for(10s);
  EXPECT_THAT(old.status().state_reason, HasSubstr("may have taken over"));
  EXPECT_THAT(old.status().state_reason, Not(HasSubstr("--force")));
  EXPECT_THAT(refusal(old, false), HasSubstr("only if you know that it never did"));
  EXPECT_THAT(heir.status().state_reason, HasSubstr("takeover --force"));
}

TEST_F(Takeover, ByForceLetsAPrimaryGoOnWithAStandbyThatHasRestarted) {
  settings.members = 3;
  for (const bool etcd : {false, true}) {
    for (const bool on_primary : {false, true}) {
      settings.etcd = etcd;
      Region& region = begin();
      Machine& primary = *region.primary();
      const std::vector<Machine*> standbys = region.standbys();
      region.stop(*standbys.back(), Stop::kPowerLoss);
      region.restart(*standbys.front(), Stop::kPowerLoss, 10ms);
      region.run_for(7s);
      ASSERT_FALSE(group_of(primary).has_majority);
      EXPECT_TRUE(take_over(on_primary ? primary : *standbys.front(), true)) << region.describe();
      EXPECT_TRUE(region.commits_within(5s));
      region.converge();
    }
  }
}

TEST_F(Takeover, NeedsNoForceOnceARestartedPairHasAcknowledgedACommit) {
  settings.round_trip = 100ms;
  for (const size_t restarted : {1, 2}) {
    Region& region = begin();
    Machine& old = *region.primary();
    Machine& standby = *region.standbys().front();
    region.restart(standby, Stop::kKill, 300ms);
    if (restarted == 2) region.restart(old, Stop::kKill, 300ms);
    region.run_for(200ms);
    ASSERT_TRUE(
        region.run_until([&, before = region.acknowledged()] { return region.acknowledged() > before; }));
    ASSERT_EQ(region.primary(), &old);
    region.network.isolate(old.name);
    EXPECT_TRUE(take_over(standby)) << region.describe();
    region.network.heal();
    goes_on();
  }
}

TEST_F(Takeover, LetsAPrimaryGoOnWithoutAStandbyThatAnswersButCannotSync) {
  Region& region = begin();
  Machine& primary = *region.primary();
  Machine& standby = *region.standbys().front();
  fill_disk(standby);
  EXPECT_TRUE(take_over(primary));
  EXPECT_TRUE(region.commits_within(5s));
  EXPECT_TRUE(group_of(primary).alone);
  standby.disk.set_fault_hook({});
  goes_on();
}

// It needs a copy, so its log goes on saying that it is confirmed.
TEST_F(Takeover, IsRefusedEvenByForceOnOneThatHasHeardOfAnother) {
  settings.group.kept_bytes = settings.group.window_bytes = settings.group.piece_bytes = 2000;
  Region& region = begin();
  Machine& old = *region.primary();
  Machine& heir = *region.standbys().front();
  // A partition would deliver the term's first entry late.
  region.network.set_tamper([](const auto&... /*message*/) { return std::vector<Message>(); });
  ASSERT_TRUE(take_over(heir));
  region.run_for(10s);
  region.network.set_conditions(old.name, {.delay = 20ms});
  region.network.set_tamper({});
  ASSERT_TRUE(region.run_until([&] { return old.status().state_reason.contains("copying"); }));
  region.stop(heir, Stop::kPowerLoss);
  EXPECT_THAT(refusal(old, false), HasSubstr("lacks commits"));
  region.restart(old, Stop::kPowerLoss, 10ms);
  region.run_for(1s);
  ASSERT_LT(group_of(old).synced.term, group_of(old).term);
  EXPECT_THAT(refusal(old, true), HasSubstr("even if no disk went back"));
  region.start(heir);
  goes_on();
}

// Its log says that it is confirmed, and it never stopped.
TEST_F(Takeover, IsRefusedOnOneThatHasHeardThatItsCloneWentOn) {
  Region& region = begin();
  Machine& primary = *region.primary();
  Machine& original = *region.standbys().front();
  region.network.isolate(original.name);
  Machine& clone = region.start_clone(original, original.disk, {});
  region.run_for(10s);
  ASSERT_TRUE(region.commits_within(5s));
  region.network.heal();
  region.run_for(5s);
  region.stop_clone(clone);
  region.stop(primary, Stop::kPowerLoss);
  for (const bool force : {false, true}) EXPECT_THAT(refusal(original, force), HasSubstr("lacks commits"));
  region.start(primary);
  goes_on();
}

TEST_F(Takeover, IsNotNeededAfterRestartsBesideAMemberWhoseDiskIsFull) {
  settings.members = 3;
  Region& region = begin();
  Machine& full = *region.standbys().front();
  fill_disk(full);
  region.run_for(7s);
  for (Machine& machine : region.members) {
    if (&machine != &full) region.restart(machine, Stop::kPowerLoss, 10ms);
  }
  EXPECT_TRUE(region.commits_within(10s)) << region.describe();
  full.disk.set_fault_hook({});
  goes_on();
}

// Past the region's checks, which expect one history.
TEST_F(Takeover, OnBothStopsBothOnceTheyMeetAndLeavesEachItsCommits) {
  Region& region = begin();
  region.converge();
  region.network.isolate(region.members.front().name);
  for (Machine& machine : region.members) {
    machine.node()->takeover(false, [](const auto& taken) { EXPECT_TRUE(taken); });
    region.scheduler.run_for(3s);
    Commit commit;
    commit.put(machine.name, "");
    machine.node()->commit({commit}, [](const auto& results) { EXPECT_FALSE(results.front().error); });
    region.scheduler.run_for(1s);
  }
  region.network.heal();
  region.scheduler.run_for(5s);
  EXPECT_THAT(region.describe(), HasSubstr("commits that the primary lacks"));
  for (int runs = 0; runs < 2; ++runs) {
    for (Machine& machine : region.members) {
      EXPECT_FALSE(machine.status().ready);
      EXPECT_TRUE(has_stored(machine, machine.name));
      region.restart(machine, Stop::kPowerLoss, 10ms);
    }
    region.scheduler.run_for(5s);
  }
}

TEST_F(Takeover, OnBothInOneTermSplicesNothing) {
  settings.etcd = true;
  Region& region = begin();
  region.converge();
  region.network.isolate(region.members.front().name);
  for (int commits = 5; Machine & machine : region.members) {
    region.coordinator.forget();
    machine.node()->takeover(false, [](const auto& taken) { EXPECT_TRUE(taken); });
    Machine& other = region.members[&machine == &region.members[0] ? 1 : 0];
    other.pause_for(4s);
    region.scheduler.run_for(3s);
    for (int count = std::exchange(commits, 20); count > 0; --count, region.scheduler.run_for(20ms)) {
      Commit commit;
      commit.put(machine.name, "");
      machine.node()->commit({commit}, [](const auto& results) { EXPECT_FALSE(results.front().error); });
    }
  }
  ASSERT_EQ(group_of(region.members[0]).synced.term, group_of(region.members[1]).synced.term);
  region.restart(region.members[0], Stop::kKill, 10ms);
  region.network.heal();
  region.scheduler.run_for(20s);
  for (Machine& machine : region.members) {
    for (const Machine& maker : region.members)
      EXPECT_EQ(has_stored(machine, maker.name), &maker == &machine);
  }
}

}  // namespace
}  // namespace tidemark::sim
