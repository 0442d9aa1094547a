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
};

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
TEST_F(Takeover, OnBothLeavesTheLoserItsCommitsAndSaysSo) {
  Region& region = begin();
  region.converge();
  region.network.isolate(region.members.front().name);
  for (Machine& machine : region.members) {
    machine.node()->takeover(false, [](const auto& taken) { EXPECT_TRUE(taken); });
    region.scheduler.run_for(3s);
    Commit commit;
    commit.put("berth", machine.name);
    machine.node()->commit({commit}, [](const auto& results) { EXPECT_FALSE(results.front().error); });
    region.scheduler.run_for(1s);
  }
  region.network.heal();
  region.scheduler.run_for(5s);
  ASSERT_NE(region.primary(), nullptr);
  Machine& loser = *region.standbys().front();
  for (int runs = 0; runs < 2; ++runs) {
    EXPECT_THAT(loser.status().state_reason, HasSubstr("commits that the primary lacks"));
    EXPECT_FALSE(loser.status().ready);
    EXPECT_EQ(loser.node()->replica().newest()->snapshot->get("berth"), loser.name);
    EXPECT_TRUE(group_of(*region.primary()).alone);
    region.restart(loser, Stop::kPowerLoss, 10ms);
    region.scheduler.run_for(5s);
  }
}

}  // namespace
}  // namespace tidemark::sim
