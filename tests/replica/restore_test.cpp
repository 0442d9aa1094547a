#include "replica/rig.h"

namespace tidemark {
namespace {

// `ship_a` has the version of the backup. `ship_b` and `head` have a later one.
class Restore : public Rig {
 protected:
  Restore() {
    kept = write(600);
    join(ship_a);
    file = backup(head);
    lost = write(300);
    join(ship_b);
  }
  void restore_primary() {
    head.stop();
    restore(head, file);
    start_primary(head);
  }

  Version kept;
  Version lost;
  std::string file;
};

TEST_F(Restore, AFollowerServesAtOnceUnderANewIdAndGoesOnByDelta) {
  ship_b.stop();
  const Restored restored = restore(ship_b, file);
  start_follower(ship_b);
  EXPECT_EQ(ship_b.data(), ship_a.data());
  vouch(head, ship_b);
  ship(head, ship_b);
  EXPECT_EQ(ship_b.data(), head.data());
  EXPECT_EQ(ship_b.node().health().snapshots_applied, 0);
  EXPECT_NE(restored.restore_id, 0);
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
  EXPECT_EQ(ship_a.shown().restore_id, 0);
  EXPECT_EQ(ship_a.node().health().snapshots_applied, 1);
  EXPECT_NE(ship_b.shown().restore_id, 0);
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
    ship_b.disk.fault_after(changes, DiskFault::kHalt);
    ship(head, ship_b);
    const bool struck = ship_b.disk.halted();
    const uint64_t shown = ship_b.refusal() ? 0 : ship_b.shown().restore_id;
    ship_b.lose_power();
    join(ship_b);
    ASSERT_NE(ship_b.shown().restore_id, 0) << changes;
    ASSERT_TRUE(shown == 0 || shown == ship_b.shown().restore_id) << changes;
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
    EXPECT_NE(ship_a.shown().restore_id, 0) << wiped;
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

TEST_F(Restore, AJumpIsRefusedIfTheClockIsBehindAKnownVersion) {
  restore_primary();
  head.stop();
  world.clock.jump(-1h);
  EXPECT_EQ(code_thrown_by([&] { restore(head, file); }), Code::kInvalid);
  start_primary(head);
  EXPECT_EQ(head.data(), ship_a.data());
}

TEST_F(Restore, APromotionFencesTheOldPrimaryWhichCanThenFollow) {
  write();
  const Restored promoted = promote(ship_b);
  EXPECT_EQ(promoted.from, lost);
  EXPECT_EQ(promoted.restore_id, 0);
  EXPECT_EQ(commit(ship_b, put("after", "promotion")).version, promoted.version + 1);
  EXPECT_EQ(ship(ship_b, ship_a), Verdict::kApplied);
  EXPECT_EQ(ship_a.shown().restore_id, 0);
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
  EXPECT_NE(promote_directory(ship_b.environment, ship_b.options, *key).restore_id, 0);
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
    EXPECT_NE(promote_directory(machine->environment, machine->options, *key).restore_id, 0);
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
  void damage_the_log_of(Machine& machine) {
    SimDisk before;
    before.copy_tree(machine.disk, "/m/db", "/m/db");
    lose_power_after(machine, [&] {
      for (int i = 0; i < 5; ++i) commit_and_ship();
    });
    for (const Path& path : machine.disk.files("/m/db")) {
      if (path.stem() != "log" || !before.exists(path)) continue;
      const std::string was = read_file(before, path);
      const std::string is = read_file(machine.disk, path);
      const auto added = std::ranges::mismatch(was, is).in2;
      if (added != is.end()) machine.disk.rot(path, added - is.begin() + 40);
    }
  }

  void expect_refusal_with_a_slow_clock(const std::function<void()>& command) {
    const std::chrono::microseconds now(world.clock.unix_micros());
    world.clock.jump(-now);
    EXPECT_EQ(code_thrown_by(command), Code::kInvalid);
    world.clock.jump(now);
  }
};

TEST_F(TrailingWitness, APromotionThatCutsTheLogIsARestore) {
  damage_the_log_of(ship_b);
  const Restored promoted = promote_directory(ship_b.environment, ship_b.options, *key);
  EXPECT_EQ(promoted.from, lost + 1);
  EXPECT_NE(promoted.restore_id, 0);
}

TEST_F(TrailingWitness, ARefusedPromotionThatCutsTheLogLeavesAFollowerLoading) {
  damage_the_log_of(ship_b);
  expect_refusal_with_a_slow_clock([&] { promote_directory(ship_b.environment, ship_b.options, *key); });
  start_follower(ship_b);
  world.scheduler.run_for(5s);
  EXPECT_EQ(ship_b.refusal(), Code::kLoading);
}

TEST_F(TrailingWitness, ARefusedRestoreThatCutsTheLogLeavesAPrimaryFenced) {
  damage_the_log_of(head);
  expect_refusal_with_a_slow_clock([&] { restore(head); });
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

TEST_F(TrailingWitness, APromotionKeepsARestoreIdThatOnlyTheDataHas) {
  uint64_t restore_id = 0;
  lose_power_after(ship_a, [&] {
    ship(head, ship_a);
    restore_primary();
    ship(head, ship_a);
    restore_id = ship_a.shown().restore_id;
  });
  ASSERT_NE(restore_id, 0);
  EXPECT_EQ(promote_directory(ship_a.environment, ship_a.options, *key).restore_id, restore_id);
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
  bool went_back() {
    return !ship_b.refusal() && ship_b.shown().restore_id == 0 && ship_b.shown().version < shown;
  }

  Version shown = 0;
};

TEST_F(RelayAtTheWitness, OldDataThatCaughtUpWithPeersIsStillPromotedAsARestore) {
  ship_b.copy("/old", "/m/db");
  start_follower(ship_b);
  ship(ship_a, ship_b);
  const Restored promoted = promote(ship_b);
  ASSERT_LT(promoted.from, shown);
  EXPECT_NE(promoted.restore_id, 0);
}

TEST_F(RelayAtTheWitness, OldDataIsTrustedAgainOnceALateVoucherHasBeenReached) {
  ship_b.copy("/old", "/m/db");
  start_follower(ship_b);
  ship(head, ship_b);
  world.scheduler.run_for(2s);
  ASSERT_EQ(ship_b.refusal(), std::nullopt);
  vouch(head, ship_b);
  EXPECT_EQ(promote(ship_b).restore_id, 0);
}

TEST_F(RelayAtTheWitness, ARestartDoesNotEndTheCatchUpOfOldData) {
  ship_b.copy("/old", "/m/db");
  start_follower(ship_b);
  vouch(head, ship_b);
  ship(ship_a, ship_b);
  ASSERT_EQ(ship_b.refusal(), Code::kLoading);
  ship_b.stop();
  start_follower(ship_b);
  vouch(head, ship_b);
  EXPECT_FALSE(went_back());
}

TEST_F(RelayAtTheWitness, OldDataReportsAJumpAfterARestartToo) {
  ship_b.copy("/old", "/m/db");
  start_follower(ship_b);
  vouch(head, ship_b);
  ship(ship_a, ship_b);
  ASSERT_EQ(ship_b.refusal(), Code::kLoading);
  ship_b.stop();
  ASSERT_LT(promote(ship_a).from, shown);
  start_follower(ship_b);
  ASSERT_EQ(ship(ship_a, ship_b), Verdict::kApplied);
  vouch(ship_a, ship_b);
  EXPECT_NE(ship_b.shown().restore_id, 0);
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

TEST_F(Restore, OneThatCannotOpenTheStoreLeavesThePrimaryAbleToServeItsRightData) {
  head.stop();
  head.copy("/m/db", "/right");
  head.disk.remove("/m/db/data");
  ASSERT_EQ(code_thrown_by([&] { restore(head); }), Code::kCorrupt);
  head.copy("/right", "/m/db");
  start_primary(head);
  EXPECT_EQ(head.refusal(), std::nullopt);
}

TEST_F(Restore, AKeyCopiedIntoAFollowersDirectoryIsNotAPromotionThatBegan) {
  ship_a.stop();
  replace_file(ship_a.disk, ship_a.options.directory / kKeyFile, key->text());
  EXPECT_FALSE(promotion_began(ship_a.environment, ship_a.options, key->public_key()));

  // As when it is killed just before it writes the witness.
  ship_a.copy("/m/state", "/earlier");
  promote_directory(ship_a.environment, ship_a.options, *key);
  ship_a.copy("/earlier", "/m/state");
  EXPECT_TRUE(promotion_began(ship_a.environment, ship_a.options, key->public_key()));
}

TEST_F(Restore, ACopyOfAStoppedPrimaryFollowsByDelta) {
  Machine copy(world, "copy");
  head.stop();
  copy.disk.copy_tree(head.disk, "/m/db", "/m/db");
  copy.disk.remove("/m/db/primary.key");
  start_primary(head);
  write();
  join(copy);
  EXPECT_EQ(copy.node().health().snapshots_applied, 0);
}

class DeltaFile : public Restore {
 protected:
  std::string make(Machine& source, const std::string& ticket) {
    return drain(world.await<std::expected<std::unique_ptr<Download>, Error>>(
        [&](auto done) { start_delta_file(source.node(), *workers, ticket, done); }));
  }
  std::expected<Version, Error> apply(Machine& to, const std::string& delta) {
    const auto upload = accept_delta_file(*to.follower, *workers, to.disk, to.options.directory);
    for (size_t at = 0; at < delta.size(); at += 1000) {
      world.await<std::expected<void, Error>>([&](auto done) { upload->write(delta.substr(at, 1000), done); })
          .value();
    }
    return world.await<std::expected<Version, Error>>([&](auto done) { upload->finish(done); });
  }
};

TEST_F(DeltaFile, TakesAFollowerFromItsTicketToTheSourcesVersion) {
  const std::string delta = make(ship_b, make_ticket(*ship_a.follower));
  EXPECT_FALSE(apply(ship_a, delta.substr(0, delta.size() - 1)));
  EXPECT_FALSE(apply(ship_a, file));
  EXPECT_EQ(ship_a.shown().version, kept);
  EXPECT_EQ(apply(ship_a, delta).value(), lost);
  EXPECT_EQ(ship_a.data(), head.data());
  EXPECT_EQ(apply(ship_a, delta).value(), lost);
  EXPECT_FALSE(ship_a.disk.exists("/m/db/incoming.delta"));
}

TEST_F(DeltaFile, IsRefusedByAnotherBaseAndForABadTicket) {
  write();
  std::string ticket = make_ticket(*ship_b.follower);
  EXPECT_EQ(apply(ship_a, make(head, ticket)).error().code(), Code::kInvalid);
  EXPECT_EQ(code_thrown_by([&] { make(ship_a, ticket); }), Code::kInvalid);
  ticket.back() ^= 1;
  EXPECT_EQ(code_thrown_by([&] { make(head, ticket); }), Code::kCorrupt);
}

TEST_F(DeltaFile, IsASnapshotForAnAbandonedBase) {
  restore_primary();
  EXPECT_TRUE(apply(ship_b, make(head, make_ticket(*ship_b.follower))));
  EXPECT_EQ(ship_b.data(), head.data());
  EXPECT_NE(ship_b.shown().restore_id, 0);
}

}  // namespace
}  // namespace tidemark
