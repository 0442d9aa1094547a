#include "replica/restore_rig.h"
#include "support/witnessed.h"

namespace tidemark {
namespace {

Doubt doubt_of(const Machine& machine, const PrimaryKey& key) {
  return witnessed_on(machine.disk, machine.options.state_directory, machine.options.directory,
                      key.public_key())
      .value()
      .doubt;
}

// What a power loss does to a witness, which then cannot tell that later versions were shown.
class TrailingWitness : public Restore {
 protected:
  TrailingWitness() { commit_and_ship(); }

  void lose_power_after(Machine& machine, const std::function<void()>& showing_more) {
    SimDisk earlier;
    earlier.copy_tree(machine.disk, "/m/state", "/m/state");
    showing_more();
    machine.lose_power();
    machine.disk.copy_tree(earlier, "/m/state", "/m/state");
  }

  void commit_and_ship() {
    write(3);
    ship(head, ship_b);
  }

  // Leaves a log that is sound as far as the witness goes, and damaged in what was shown after that.
  void damage_the_log_of(Machine& machine, int commits = 5) {
    SimDisk before;
    before.copy_tree(machine.disk, "/m/db", "/m/db");
    lose_power_after(machine, [&] {
      for (int i = 0; i < commits; ++i) commit_and_ship();
    });
    for (const Path& path : machine.disk.files("/m/db")) {
      if (path.stem() != "log" || !before.exists(path)) continue;
      const std::string was = read_file(before, path);
      const std::string is = read_file(machine.disk, path);
      const auto added = std::ranges::mismatch(was, is).in2;
      if (added != is.end()) machine.disk.ruin(path, added - is.begin() + 40);
    }
  }
};

TEST_F(TrailingWitness, APromotionThatCutsTheLogIsARestore) {
  damage_the_log_of(ship_b);
  const Restored promoted = promote_directory(ship_b.environment, ship_b.options, *key);
  EXPECT_EQ(promoted.from, lost + 1);
  EXPECT_NE(promoted.restore_id, ship_b.first_restore_id);
}

TEST_F(TrailingWitness, AFailedPromotionThatCutsTheLogLeavesAFollowerLoading) {
  damage_the_log_of(ship_b);
  ship_b.disk.set_fault_hook([](const DiskOperation& operation) {
    return operation.path.contains(kKeyFile) ? DiskFault::kFull : DiskFault::kNone;
  });
  EXPECT_EQ(code_thrown_by([&] { promote_directory(ship_b.environment, ship_b.options, *key); }),
            Code::kNoSpace);
  start_follower(ship_b);
  world.scheduler.run_for(5s);
  EXPECT_EQ(ship_b.refusal(), Code::kLoading);
}

TEST_F(TrailingWitness, ARefusedRestoreThatCutsTheLogLeavesAPrimaryFenced) {
  damage_the_log_of(head);
  plan_restore(head.environment, head.options, /*abandon=*/false);
  start_primary(head);
  EXPECT_EQ(head.refusal(), Code::kFenced);

  head.stop();
  EXPECT_EQ(restore(head).from, lost + 1);
  start_primary(head);
  EXPECT_EQ(head.refusal(), std::nullopt);
}

TEST_F(TrailingWitness, AFormerPrimaryWhoseLogIsCutBackToItsCleanStopReportsAJump) {
  ship(head, ship_a);
  head.stop();
  start_primary(head);
  damage_the_log_of(head);
  promote(ship_a);
  head.disk.remove("/m/db/primary.key");
  start_follower(head);
  vouch(ship_a, head);
  ship(ship_a, head);
  EXPECT_NE(head.shown().restore_id, 0);
}

TEST_F(TrailingWitness, APromotionPassesARestoreIdThatOnlyTheDataHas) {
  uint64_t restore_id = 0;
  lose_power_after(ship_a, [&] {
    ship(head, ship_a);
    restore_primary();
    ship(head, ship_a);
    restore_id = ship_a.shown().restore_id;
  });
  ASSERT_NE(restore_id, ship_a.first_restore_id);
  EXPECT_GT(promote_directory(ship_a.environment, ship_a.options, *key).restore_id, restore_id);
}

TEST_F(TrailingWitness, AKilledRestoreOfAPrimaryDoesNotForgetWhatItHadShown) {
  lose_power_after(head, [&] {
    for (int i = 0; i < 5; ++i) commit_and_ship();
  });
  head.copy("/m", "/before");
  replace_file(head.disk, "/backup", file);
  for (uint64_t changes = 0;; ++changes) {
    head.copy("/before", "/m");
    head.disk.fault_after(changes, DiskFault::kHalt);
    if (!code_thrown_by([&] { restore_directory(head.environment, head.options, "/backup"); })) break;
    head.kill();
    if (!code_thrown_by([&] { start_primary(head); }) && !head.refusal() && head.shown().restore_id == 0) {
      EXPECT_EQ(head.shown().version, ship_b.shown().version) << changes;
    }
    head.kill();
  }
}

// The limit in docs/guarantees.md: no follower answers in time.
TEST_F(TrailingWitness, APrimaryThatLosesItsLastRecordSkipsItsVersionAndIsFencedByItsHolder) {
  damage_the_log_of(head, 1);
  start_primary(head);
  ASSERT_EQ(head.refusal(), std::nullopt);
  EXPECT_EQ(head.shown().restore_id, 0);
  EXPECT_GT(commit(head, put("other", "commit")).version, ship_b.shown().version);
  EXPECT_TRUE(head.primary->confront(sealed(ship_b)->position.header));
}

// `ship_b` has shown five versions beyond its witness, and `ship_a` is a relay at that witness.
class RelayAtTheWitness : public TrailingWitness {
 protected:
  RelayAtTheWitness() {
    ship_b.copy("/m/db", "/old");
    commit_and_ship();
    ship(head, ship_a);
    lose_power_after(ship_b, [&] {
      for (int i = 0; i < 5; ++i) commit_and_ship();
      shown = ship_b.shown().version;
    });
  }
  void stop_old_data_at_the_witness() {
    ship_b.copy("/old", "/m/db");
    start_follower(ship_b);
    vouch(head, ship_b);
    ship(ship_a, ship_b);
    ASSERT_EQ(ship_b.refusal(), Code::kLoading);
    ship_b.stop();
  }
  bool went_back() {
    return !ship_b.refusal() && ship_b.shown().restore_id == ship_b.first_restore_id &&
           ship_b.shown().version < shown;
  }

  Version shown = 0;
};

TEST_F(RelayAtTheWitness, OldDataThatCaughtUpWithPeersIsStillPromotedAsARestore) {
  ship_b.copy("/old", "/m/db");
  start_follower(ship_b);
  ship(ship_a, ship_b);
  const Restored promoted = promote(ship_b);
  ASSERT_LT(promoted.from, shown);
  EXPECT_NE(promoted.restore_id, ship_b.first_restore_id);
}

TEST_F(RelayAtTheWitness, OldDataIsTrustedAgainOnceALateVoucherHasBeenReached) {
  ship_b.copy("/old", "/m/db");
  start_follower(ship_b);
  ship(head, ship_b);
  world.scheduler.run_for(2s);
  ASSERT_EQ(ship_b.refusal(), std::nullopt);
  vouch(head, ship_b);
  EXPECT_EQ(doubt_of(ship_b, *key), Doubt::kNone);
  EXPECT_NE(ship_b.shown().restore_id, ship_b.first_restore_id);
}

TEST_F(RelayAtTheWitness, ARestartDoesNotEndTheCatchUpOfOldData) {
  ASSERT_NO_FATAL_FAILURE(stop_old_data_at_the_witness());
  start_follower(ship_b);
  vouch(head, ship_b);
  EXPECT_FALSE(went_back());
}

TEST_F(RelayAtTheWitness, OldDataReportsAJumpAfterARestartToo) {
  ASSERT_NO_FATAL_FAILURE(stop_old_data_at_the_witness());
  ASSERT_LT(promote(ship_a).from, shown);
  start_follower(ship_b);
  ASSERT_EQ(ship(ship_a, ship_b), Verdict::kApplied);
  vouch(ship_a, ship_b);
  EXPECT_NE(ship_b.shown().restore_id, ship_b.first_restore_id);
}

TEST_F(RelayAtTheWitness, AKilledRestoreDoesNotForgetWhatTheDataHadShown) {
  ship_b.copy("/m", "/before");
  replace_file(ship_b.disk, "/backup", file);
  std::vector<uint64_t> bad;
  for (uint64_t changes = 0;; ++changes) {
    ship_b.copy("/before", "/m");
    ship_b.disk.fault_after(changes, DiskFault::kHalt);
    const bool struck =
        code_thrown_by([&] { restore_directory(ship_b.environment, ship_b.options, "/backup"); }).has_value();
    if (!struck) break;
    ship_b.kill();
    start_follower(ship_b);
    ship(ship_a, ship_b);
    world.scheduler.run_for(2s);
    if (went_back()) bad.push_back(changes);
    ship_b.kill();
  }
  EXPECT_THAT(bad, testing::IsEmpty());
}

TEST_F(RelayAtTheWitness, OldDataReportsAJumpThatItCrossesWhileServing) {
  ship_b.copy("/old", "/m/db");
  start_follower(ship_b);
  ship(ship_a, ship_b);
  world.scheduler.run_for(2s);
  ASSERT_EQ(ship_b.refusal(), std::nullopt);
  ASSERT_LT(promote(ship_a).from, shown);
  vouch(ship_a, ship_b);
  ASSERT_EQ(ship(ship_a, ship_b), Verdict::kApplied);
  EXPECT_NE(ship_b.shown().restore_id, ship_b.first_restore_id);
}

TEST_F(RelayAtTheWitness, AJumpThatAbandonsALateVoucherEndsTheDoubt) {
  ship_b.copy("/old", "/m/db");
  start_follower(ship_b);
  ship(ship_a, ship_b);
  world.scheduler.run_for(2s);
  vouch(head, ship_b);
  promote(ship_a);
  ASSERT_EQ(ship(ship_a, ship_b), Verdict::kApplied);
  vouch(ship_a, ship_b);
  EXPECT_EQ(doubt_of(ship_b, *key), Doubt::kNone);
}

}  // namespace
}  // namespace tidemark
