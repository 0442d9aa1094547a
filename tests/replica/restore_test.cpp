#include "replica/restore_rig.h"

namespace tidemark {
namespace {

TEST_F(Restore, AFollowerServesAtOnceUnderANewIdAndGoesOnByDelta) {
  ship_b.stop();
  const Restored restored = restore(ship_b, file);
  start_follower(ship_b);
  EXPECT_EQ(ship_b.data(), ship_a.data());
  vouch(head, ship_b);
  ship(head, ship_b);
  EXPECT_EQ(ship_b.data(), head.data());
  EXPECT_EQ(ship_b.node().status().snapshots_applied, 0);
  EXPECT_NE(restored.restore_id, ship_b.first_restore_id);
  EXPECT_EQ(ship_b.shown().restore_id, restored.restore_id);
}

TEST_F(Restore, ACopyFromBeforeARestoreNeverBringsBackItsRestoreId) {
  ship_b.stop();
  ship_b.copy("/m/db", "/copy");
  const Restored restored = restore(ship_b, file);
  ship_b.copy("/copy", "/m/db");
  start_follower(ship_b);
  EXPECT_EQ(ship_b.shown().version, lost);
  EXPECT_EQ(ship_b.shown().restore_id, restored.restore_id);
}

TEST_F(Restore, APrimaryJumpsAndOnlyAbandonedFollowersReportIt) {
  restore_primary();
  EXPECT_GT(head.shown().version, lost);
  EXPECT_NE(head.shown().restore_id, 0);
  EXPECT_EQ(head.data(), ship_a.data());
  for (Machine* follower : {&ship_a, &ship_b}) {
    EXPECT_FALSE(head.primary->confront(sealed(*follower)->position.header));
    EXPECT_EQ(ship(head, *follower), Verdict::kApplied);
    EXPECT_EQ(follower->data(), head.data());
  }
  EXPECT_EQ(ship_a.shown().restore_id, ship_a.first_restore_id);
  EXPECT_EQ(ship_a.node().status().snapshots_applied, 1);
  EXPECT_NE(ship_b.shown().restore_id, ship_b.first_restore_id);
  for (Machine* machine : {&head, &ship_a, &ship_b}) {
    EXPECT_TRUE(wait_version(*machine, kept));
    EXPECT_EQ(wait_version(*machine, lost).error().code(), Code::kAbandoned);
  }
}

TEST_F(Restore, AnAbandonedFollowerReportsItEvenIfItWasWipedOrLosesPowerAtAnyWrite) {
  restore_primary();
  ship_b.stop();
  ship_b.copy("/m", "/abandoned");
  for (uint64_t changes = 0;; ++changes) {
    // Each round rolls the machine back, which the primary's notes would report as a restore of its own.
    head.kill();
    head.disk.remove("/m/db/followers");
    start_primary(head);
    ship_b.copy("/abandoned", "/m");
    if (changes % 2 == 1) ship_b.disk.remove_tree("/m/db");
    start_follower(ship_b);
    world.scheduler.run_for(2s);
    const uint64_t abandoned_id = ship_b.refusal() ? ship_b.first_restore_id : ship_b.shown().restore_id;
    ship_b.disk.fault_after(changes, DiskFault::kHalt);
    ship(head, ship_b);
    const bool struck = ship_b.disk.halted();
    const Label shown = ship_b.refusal() ? Label() : ship_b.shown();
    ship_b.lose_power();
    join(ship_b);
    ASSERT_GT(ship_b.shown().restore_id, std::max(abandoned_id, shown.restore_id)) << changes;
    ASSERT_EQ(shown.version == head.shown().version, shown.restore_id > abandoned_id) << changes;
    ship_b.kill();
    if (!struck) break;
  }
}

TEST_F(Restore, AnAbandonedFollowerReportsItEvenIfItsWitnessTrailsOnTheCommonPart) {
  ship_a.copy("/m/state", "/trailing");
  ship(head, ship_a);
  head.stop();
  head.disk.remove("/m/db/followers");
  restore(head, file);
  start_primary(head);
  ship(head, ship_a);
  for (const bool wiped : {false, true}) {
    ship_a.kill();
    ship_a.copy("/trailing", "/m/state");
    if (wiped) ship_a.disk.remove_tree("/m/db");
    start_follower(ship_a);
    ship(head, ship_a);
    world.scheduler.run_for(2s);
    EXPECT_NE(ship_a.shown().restore_id, ship_a.first_restore_id) << wiped;
  }
}

TEST_F(Restore, AKeyThatWasCopiedInOutlastsAPowerLoss) {
  head.stop();
  for (int attempt = 0; attempt < 20; ++attempt) {
    const Path key_file = head.options.directory / kKeyFile;
    head.disk.remove(key_file);
    head.disk.open(key_file, Open::kCreate)->write(0, key->text());
    world.scheduler.run_for(1s);
    restore(head, file);
    head.disk.crash();
    ASSERT_EQ(read_file(head.disk, key_file), key->text());
  }
}

TEST_F(Restore, AKeyThatWasCopiedInOutlastsAPowerLossAfterAnyChangeToTheData) {
  head.stop();
  const Path key_file = head.options.directory / kKeyFile;
  head.disk.remove(key_file);
  head.copy("/m", "/keyless");
  for (const auto& backup : {std::optional<Path>(), std::optional<Path>("/backup")}) {
    replace_file(head.disk, "/backup", file);
    for (uint64_t changes = 0;; ++changes) {
      head.copy("/keyless", "/m");
      head.disk.open(key_file, Open::kCreate)->write(0, key->text());
      world.scheduler.run_for(1s);
      head.disk.fault_after(changes, DiskFault::kHalt);
      const bool finished =
          !code_thrown_by([&] { restore_directory(head.environment, head.options, backup); });
      head.disk.crash(0);
      const bool kept = head.disk.exists(key_file) && read_file(head.disk, key_file) == key->text();
      Version version = 0;
      code_thrown_by([&] {
        version = Store(head.environment, head.options.directory, head.options.store).current()->version();
      });
      EXPECT_TRUE(kept || (!finished && version <= lost))
          << "from a backup " << backup.has_value() << ", change " << changes << ", finished " << finished
          << ", the key's file exists " << head.disk.exists(key_file);
      if (finished) break;
    }
  }
}

TEST_F(Restore, ABadOrForeignFileChangesNothing) {
  ship_b.stop();
  std::string flipped = file;
  flipped[file.size() / 2] ^= 1;
  for (const std::string& bad : {flipped, file.substr(0, file.size() - 1), std::string("hello")}) {
    EXPECT_TRUE(code_thrown_by([&] { restore(ship_b, bad); }));
  }
  EXPECT_EQ(verify_directory(ship_b.environment, ship_b.options).version, lost);

  Machine other(world, "other");
  init_database(other.environment, other.options);
  EXPECT_EQ(code_thrown_by([&] { restore(other, file); }), Code::kInvalid);
  other.disk.remove("/m/db/primary.key");
  EXPECT_EQ(code_thrown_by([&] { restore(other, file); }), Code::kInvalid);
  EXPECT_EQ(code_thrown_by([&] { restore(ship_a, file); }), Code::kInvalid) << "it is running";
}

TEST_F(Restore, AnInterruptedOneNeverServesOldDataAndCanBeRepeated) {
  head.stop();
  head.copy("/m", "/before");
  replace_file(head.disk, "/backup", file);
  for (uint64_t changes = 0;; ++changes) {
    head.copy("/before", "/m");
    head.disk.fault_after(changes, DiskFault::kHalt);
    const bool struck =
        code_thrown_by([&] { restore_directory(head.environment, head.options, "/backup"); }).has_value();
    head.lose_power();
    if (!code_thrown_by([&] { start_primary(head); }) && !head.refusal()) {
      ASSERT_EQ(head.data(), head.shown().restore_id == 0 ? ship_b.data() : ship_a.data());
    }
    head.kill();
    world.scheduler.run_for(1s);
    restore(head, file);
    start_primary(head);
    ASSERT_EQ(head.data(), ship_a.data());
    head.kill();
    if (!struck) break;
  }
}

TEST_F(Restore, AJumpPassesEveryKnownVersionWhateverTheClock) {
  Version known = lost;
  // Ahead, right, a little behind, in 1970, beyond every version, and right.
  for (const auto error : {24h * 365, 0h, -1h, -500'000h, 24h * 365 * 230, 0h}) {
    head.stop();
    world.clock.jump(error);
    const Restored restored = restore(head, file);
    EXPECT_GT(restored.version, known + 1'000'000'000);
    EXPECT_LT(std::max(restored.version, restored.restore_id), kVersionLimit / 8 * 5);
    start_primary(head);
    EXPECT_NEAR(head.shown().commit_time_ms, world.clock.unix_micros() / 1e3, 60'000);
    world.clock.jump(-error);
    known = commit(head, put("after", "the jump")).version;
    EXPECT_EQ(ship(head, ship_a), Verdict::kApplied);
  }
}

TEST_F(Restore, AJumpPassesAVersionThatARestoreGaveUp) {
  restore_primary();
  ship(head, ship_a);
  const Version given_up = ship_a.shown().version;
  ship_a.stop();
  restore(ship_a, file);
  start_follower(ship_a);
  world.clock.jump(-1h);
  EXPECT_GT(promote(ship_a).version, given_up);
}

TEST_F(Restore, APromotionFencesTheOldPrimaryWhichCanThenFollow) {
  write();
  const Restored promoted = promote(ship_b);
  EXPECT_EQ(promoted.from, lost);
  EXPECT_GT(promoted.restore_id, ship_b.first_restore_id);
  EXPECT_GT(commit(ship_b, put("after", "promotion")).version, promoted.version);
  EXPECT_EQ(ship(ship_b, ship_a), Verdict::kApplied);
  EXPECT_EQ(ship_a.shown().restore_id, ship_a.first_restore_id);
  EXPECT_EQ(ship(head, ship_a), Verdict::kStaleBranch);
  EXPECT_TRUE(head.primary->confront(sealed(ship_a)->position.header));
  EXPECT_EQ(commit(head, put("a", "b")).error->code(), Code::kFenced);

  head.kill();
  head.disk.remove("/m/db/primary.key");
  start_follower(head);
  world.scheduler.run_for(5s);
  EXPECT_EQ(head.refusal(), Code::kLoading);
  vouch(ship_b, head);
  ship(ship_b, head);
  EXPECT_EQ(head.data(), ship_b.data());
  EXPECT_NE(head.shown().restore_id, 0);
}

TEST_F(Restore, PromotingDataThatIsBehindItsWitnessIsARestore) {
  ship_a.stop();
  ship_b.stop();
  ship_b.disk.copy_tree(ship_a.disk, "/m/db", "/m/db");
  EXPECT_NE(promote_directory(ship_b.environment, ship_b.options, *key).restore_id, ship_b.first_restore_id);
}

TEST_F(Restore, PromotingDataThatNoWitnessVouchesForIsARestore) {
  for (Machine* machine : {&ship_a, &ship_b}) {
    machine->stop();
    machine->disk.remove_tree("/m/state");
  }
  // A start makes a witness, which knows no more than the data does.
  start_follower(ship_b);
  ship_b.stop();
  for (Machine* machine : {&ship_a, &ship_b})
    EXPECT_NE(promote_directory(machine->environment, machine->options, *key).restore_id,
              machine->first_restore_id);
}

TEST_F(Restore, OneThatCannotOpenTheStoreLeavesThePrimaryAbleToServeItsRightData) {
  head.stop();
  head.copy("/m/db", "/right");
  head.disk.remove("/m/db/data");
  ASSERT_EQ(code_thrown_by([&] { restore(head); }), Code::kCorrupt);
  head.copy("/right", "/m/db");
  start_primary(head);
  EXPECT_EQ(head.refusal(), std::nullopt);
}

TEST_F(Restore, APromotionCanBePlannedAgainAtEachStageUntilTheFirstCommit) {
  const auto plan = [&] { return plan_promotion(ship_a.environment, ship_a.options, key->public_key()); };
  ship_a.stop();
  replace_file(ship_a.disk, ship_a.options.directory / kKeyFile, key->text());
  EXPECT_EQ(plan().kept.version, kept);

  ship_a.copy("/m/state", "/earlier");
  const Version jump = promote_directory(ship_a.environment, ship_a.options, *key).version;
  EXPECT_EQ(plan().kept.version, jump);
  EXPECT_TRUE(plan().kept.loses({1, lost})) << "no other node may have heard of that jump";
  // As when it is killed just before it writes the witness.
  ship_a.copy("/earlier", "/m/state");
  EXPECT_EQ(plan().kept.version, jump);

  world.scheduler.run_for(1s);
  promote_directory(ship_a.environment, ship_a.options, *key);
  start_primary(ship_a);
  commit(ship_a, put("first", "commit"));
  ship_a.stop();
  EXPECT_EQ(code_thrown_by(plan), Code::kInvalid);
}

TEST_F(Restore, AWipedFollowerPlansToKeepNothing) {
  ship_a.stop();
  ship_a.disk.remove_tree("/m/db");
  start_follower(ship_a);
  ship_a.stop();
  replace_file(ship_a.disk, ship_a.options.directory / kKeyFile, key->text());
  const JumpPlan plan = plan_promotion(ship_a.environment, ship_a.options, key->public_key());
  EXPECT_EQ(plan.kept.version, 0);
  EXPECT_TRUE(plan.loses(plan.had.back())) << "what its witness knows of";
}

TEST_F(Restore, ACopyOfAStoppedPrimaryFollowsByDelta) {
  Machine copy(world, "copy");
  head.stop();
  copy.disk.copy_tree(head.disk, "/m/db", "/m/db");
  copy.disk.remove("/m/db/primary.key");
  start_primary(head);
  write();
  join(copy);
  EXPECT_EQ(copy.node().status().snapshots_applied, 0);
}

}  // namespace
}  // namespace tidemark
