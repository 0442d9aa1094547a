// The start-up table of docs/internals/history.md, row by row.
#include "replica/rig.h"

namespace tidemark {
namespace {

// Each machine has a copy of itself from an earlier version, in /old.
class StartUp : public Rig {
 protected:
  StartUp() {
    old_version = write(50);
    join(ship_a);
    for (Machine* machine : {&head, &ship_a}) machine->copy("/m", "/old");
    write(50);
    ship(head, ship_a);
    vouch(head, ship_a);
    world.scheduler.run_for(5s);
    ship_a.kill();
  }
  void start_offline() {
    start_follower(ship_a);
    world.scheduler.run_for(10s);
  }

  Version old_version;
};

TEST_F(StartUp, AFollowerAtItsWitnessAsksBrieflyAndThenServesWithNoLink) {
  start_follower(ship_a);
  EXPECT_EQ(ship_a.refusal(), Code::kLoading);
  world.scheduler.run_for(1100ms);
  EXPECT_EQ(ship_a.data(), head.data());
  vouch(head, ship_a);
  EXPECT_EQ(ship_a.shown().restore_id, ship_a.first_restore_id);
}

// A primary that is frozen between a reply and the next seal must not call the older version current.
TEST_F(StartUp, AHeartbeatNamesEveryAcknowledgedCommit) {
  for (int i = 0; i < 5; ++i) {
    const Version acknowledged = commit(head, put("a", "b")).version;
    EXPECT_EQ(head.primary->heartbeat()->newest.version, acknowledged);
  }
}

TEST_F(StartUp, AFollowerThatMerelyLagsServesAsSoonAsItIsVouchedFor) {
  const Version next = write();
  start_follower(ship_a);
  vouch(head, ship_a);
  EXPECT_EQ(ship_a.shown().version, next - 1);
}

TEST_F(StartUp, AFollowerWithAnOldOrEmptyDirectoryLoadsUntilItReachesItsWitness) {
  for (const bool empty : {false, true}) {
    empty ? ship_a.disk.remove_tree("/m/db") : ship_a.copy("/old/db", "/m/db");
    start_offline();
    ship_a.kill();
    start_offline();
    EXPECT_EQ(ship_a.refusal(), Code::kLoading);
    EXPECT_EQ(wait_version(ship_a, old_version).error().code(), Code::kTimeout);
    EXPECT_EQ(ship_a.follower->evidence(), sealed(head)->position.header);
    ship(head, ship_a);
    EXPECT_EQ(ship_a.data(), head.data());
    EXPECT_EQ(ship_a.shown().restore_id, ship_a.first_restore_id);
    ship_a.kill();
  }
}

TEST_F(StartUp, AFollowerWithoutAWitnessNeedsAFreshVoucherAndItsVersion) {
  join(ship_b);
  start_follower(ship_a);
  const Voucher stale = head.primary->vouch(ship_a.follower->challenge().value()).value();
  ship_a.kill();
  write();
  ship_a.disk.remove_tree("/m");
  start_offline();
  ship(ship_b, ship_a);
  ship_a.kill();
  start_offline();
  Voucher altered = stale;
  altered.nonce = ship_a.follower->challenge()->nonce;
  for (const Voucher& voucher : {stale, altered}) ship_a.follower->take_voucher(voucher);
  world.scheduler.run_for(1s);
  EXPECT_EQ(ship_a.refusal(), Code::kLoading);
  vouch(head, ship_a);
  EXPECT_EQ(ship_a.refusal(), Code::kLoading);
  ship(head, ship_a);
  EXPECT_EQ(ship_a.data(), head.data());
  EXPECT_EQ(ship_a.shown().restore_id, ship_a.first_restore_id);
}

TEST_F(StartUp, AFollowerThatIsWipedOrCopiedBackNeverHasARestoreIdTwice) {
  start_offline();
  std::set<uint64_t> ids{ship_a.shown().restore_id};
  for (const Path lost : {"/m", "/m/state", "", "", "/m"}) {
    ship_a.kill();
    if (lost.empty()) {
      ship_a.copy("/old", "/m");
      ship_a.disk.touch_tree("/m");
    } else {
      ship_a.disk.remove_tree(lost);
    }
    join(ship_a);
    EXPECT_TRUE(ids.insert(ship_a.shown().restore_id).second) << lost;
  }
}

TEST_F(StartUp, AWholeMachineRolledBackIsCaughtByThePrimarysNote) {
  head.lose_power();
  start_primary(head);
  ship_a.copy("/old", "/m");
  start_follower(ship_a);
  head.primary->hear("a", ship_a.follower->progress());
  vouch(head, ship_a);
  ship_a.lose_power();
  start_offline();
  EXPECT_EQ(ship_a.refusal(), Code::kLoading);
  ship(head, ship_a);
  EXPECT_EQ(ship_a.data(), head.data());
}

// It may have shown more than the note says, so reaching the note is not enough.
TEST_F(StartUp, AWholeMachineRolledBackIsCaughtWhenStepsOvertakeItsVoucher) {
  ship_a.copy("/old", "/m");
  start_follower(ship_a);
  ship(head, ship_a);
  write();
  vouch(head, ship_a);
  EXPECT_EQ(ship_a.refusal(), Code::kLoading);
  ship(head, ship_a);
  EXPECT_EQ(ship_a.data(), head.data());
  EXPECT_NE(ship_a.shown().restore_id, ship_a.first_restore_id);
}

TEST_F(StartUp, AWholeMachineRolledBackReportsARestoreIfItServedPastTheNoteBeforeItsVoucher) {
  ship_a.copy("/old", "/m");
  start_follower(ship_a);
  ship(head, ship_a);
  write();
  world.scheduler.run_for(10s);
  const uint64_t restore_id = ship_a.shown().restore_id;
  EXPECT_NE(restore_id, ship_a.first_restore_id);
  vouch(head, ship_a);
  EXPECT_EQ(ship_a.shown().restore_id, restore_id);
}

TEST_F(StartUp, AWholeMachineRolledBackReportsOneRestoreThoughItCaughtUpAndRestartedBeforeItsVoucher) {
  ship_a.copy("/old", "/m");
  start_offline();
  ASSERT_EQ(ship_a.shown().version, old_version);
  ship(head, ship_a);
  world.scheduler.run_for(1s);
  ship_a.lose_power();
  start_follower(ship_a);
  vouch(head, ship_a);
  const uint64_t restore_id = ship_a.shown().restore_id;
  EXPECT_NE(restore_id, ship_a.first_restore_id);
  write();
  ship(head, ship_a);
  vouch(head, ship_a);
  ship_a.kill();
  start_offline();
  vouch(head, ship_a);
  EXPECT_EQ(ship_a.shown().restore_id, restore_id);
}

TEST_F(StartUp, ARebootedFollowerNeverHasARestoreIdTwiceThoughItsVolumeGoesBack) {
  std::set<uint64_t> ids{ship_a.first_restore_id};
  for (const bool in_touch : {false, true, true, false}) {
    ship_a.lose_power();
    ship_a.copy("/old", "/m");
    in_touch ? join(ship_a) : start_offline();
    EXPECT_TRUE(ids.insert(ship_a.shown().restore_id).second);
  }
}

TEST_F(StartUp, AFollowerThatIsEmptiedAndThenRolledBackDoesNotReturnToItsRestoreId) {
  ship_a.copy("/m", "/image");
  ship_a.disk.remove_tree("/m");
  join(ship_a);
  ship_a.kill();
  ship_a.copy("/image", "/m");
  start_offline();
  EXPECT_NE(ship_a.shown().restore_id, ship_a.first_restore_id);
}

TEST_F(StartUp, APrimaryThatWasRolledBackTooHidesNoRollbackAfterAReboot) {
  for (Machine* machine : {&head, &ship_a}) {
    machine->lose_power();
    machine->copy("/old", "/m");
  }
  start_primary(head);
  start_follower(ship_a);
  vouch(head, ship_a);
  EXPECT_EQ(ship_a.shown().version, old_version);
  EXPECT_NE(ship_a.shown().restore_id, ship_a.first_restore_id);
}

TEST_F(StartUp, AVolumeThatRunsElsewhereAndReturnsAsItLeftGoesBackUnderNoRestoreId) {
  ship_b.disk.copy_tree(ship_a.disk, "/m", "/m");
  write();
  join(ship_b);
  const Label elsewhere = ship_b.shown();
  EXPECT_NE(elsewhere.restore_id, ship_a.first_restore_id);
  ship_b.kill();
  start_offline();
  EXPECT_LT(ship_a.shown().version, elsewhere.version);
  EXPECT_NE(ship_a.shown().restore_id, elsewhere.restore_id);
  vouch(head, ship_a);
  EXPECT_GT(ship_a.shown().restore_id, elsewhere.restore_id);
}

TEST_F(StartUp, ALaterLinkTellsAFollowerOfALifeThatItHasForgotten) {
  join(ship_a);
  for (const bool resumed : {false, false, true, false}) {
    const uint64_t restore_id = ship_a.shown().restore_id;
    FollowerProgress forgotten = ship_a.follower->progress();
    forgotten.held.version = write();
    forgotten.tag = forgotten.tag_under(ship_a.follower->secret());
    if (resumed) head.primary->hear("a", forgotten);
    ship_a.follower->ask_again();
    // Steps overtake the voucher, and pass the note.
    write();
    ship(head, ship_a);
    head.primary->hear("a", ship_a.follower->progress());
    EXPECT_FALSE(ship_a.node().status().unvouched);
    vouch(head, ship_a);
    EXPECT_EQ(ship_a.shown().restore_id != restore_id, resumed);
  }
}

TEST_F(StartUp, AForgedNoteCostsNoRestoreIdAndHidesNoLaterOne) {
  join(ship_a);
  const uint64_t restore_id = ship_a.shown().restore_id;
  for (const uint64_t raised_by : {0, 1'000'000'000}) {
    FollowerProgress forged = ship_a.follower->progress();
    forged.held.version = write();
    forged.restore_id += raised_by;
    head.primary->hear("a", forged);
    ship_a.follower->ask_again();
    want(ship_a);
    ASSERT_TRUE(ship_a.follower->challenge());
    vouch(head, ship_a);
    EXPECT_EQ(ship_a.shown().restore_id, restore_id);
    ship(head, ship_a);
  }
  FollowerProgress forgotten = ship_a.follower->progress();
  forgotten.held.version = write();
  forgotten.tag = forgotten.tag_under(ship_a.follower->secret());
  head.primary->hear("a", forgotten);
  ship_a.follower->ask_again();
  want(ship_a);
  vouch(head, ship_a);
  EXPECT_NE(ship_a.shown().restore_id, restore_id);
}

TEST_F(StartUp, AKilledPrimaryProvesAVersionThatItNeverSealed) {
  ship_b.disk.copy_tree(head.disk, "/m", "/m");
  const Version last = write();
  head.kill();
  head.disk.remove("/m/db/primary.key");
  start_follower(head);
  start_primary(ship_b);
  const SignedHeader attested = head.follower->attested().value();
  EXPECT_EQ(attested.point.version, last);
  SignedHeader forged = attested;
  ++forged.point.version;
  EXPECT_FALSE(ship_b.primary->confront(forged));
  EXPECT_TRUE(ship_b.primary->confront(attested));
}

TEST_F(StartUp, AKillBeforeItsFirstReadDoesNotHideARollback) {
  ship_a.copy("/old", "/m");
  start_follower(ship_a);
  ship_a.kill();
  start_offline();
  EXPECT_NE(ship_a.shown().restore_id, ship_a.first_restore_id);
}

TEST_F(StartUp, ANewRestoreIdNeedsNoRoomAndKeepsAHalfReceivedBody) {
  join(ship_a);
  write(3000, Values::kNoise);
  const EncodedBody body = body_for(want(ship_a), head);
  ASSERT_EQ(send(ship_a, body, 0, body.chunks.size() / 2), Verdict::kTaken);
  const uint64_t chunks = want(ship_a).partial.value().chunks;
  ship_a.lose_power();
  start_follower(ship_a);
  ship_a.disk.set_capacity(0);
  world.scheduler.run_for(2s);
  const uint64_t restore_id = ship_a.shown().restore_id;
  EXPECT_NE(restore_id, ship_a.first_restore_id);
  ship_a.disk.set_capacity(UINT64_MAX);
  EXPECT_EQ(send(ship_a, body, chunks), Verdict::kApplied);
  EXPECT_EQ(ship_a.shown().restore_id, restore_id);
  expect_sound(ship_a);
}

TEST_F(StartUp, AFollowerThatWasNotRolledBackReportsNothingHoweverLateItsVouchersCome) {
  for (const bool vouched : {false, true, true, false, true}) {
    start_offline();
    if (vouched) vouch(head, ship_a);
    write();
    ship(head, ship_a);
    head.primary->hear("a", ship_a.follower->progress());
    EXPECT_EQ(ship_a.shown().restore_id, ship_a.first_restore_id);
    ship_a.kill();
  }
}

TEST_F(StartUp, AWholeMachineRolledBackWhileCutOffReportsARestoreOnReconnection) {
  ship_a.copy("/old", "/m");
  start_offline();
  EXPECT_EQ(ship_a.shown().version, old_version);
  write();
  ship(head, ship_a);
  head.primary->hear("a", ship_a.follower->progress());
  vouch(head, ship_a);
  const uint64_t restore_id = ship_a.shown().restore_id;
  EXPECT_NE(restore_id, ship_a.first_restore_id);
  ship_a.kill();
  start_follower(ship_a);
  vouch(head, ship_a);
  EXPECT_EQ(ship_a.shown().restore_id, restore_id);

  // A reboot costs one more id, which a kill then keeps.
  ship_a.lose_power();
  start_follower(ship_a);
  vouch(head, ship_a);
  const uint64_t after_reboot = ship_a.shown().restore_id;
  EXPECT_GT(after_reboot, restore_id);
  EXPECT_EQ(ship_a.data(), head.data());
  ship_a.kill();
  start_follower(ship_a);
  vouch(head, ship_a);
  EXPECT_EQ(ship_a.shown().restore_id, after_reboot);
}

TEST_F(StartUp, AFollowerLeavesAnotherDatabaseAlone) {
  init_database(ship_b.environment, ship_b.options);
  EXPECT_EQ(code_thrown_by([&] { start_follower(ship_b); }), Code::kInvalid);
  ship_a.disk.copy_tree(ship_b.disk, "/m/db", "/m/db");
  ship_a.disk.remove("/m/db/primary.key");
  EXPECT_EQ(code_thrown_by([&] { start_follower(ship_a); }), Code::kInvalid);
  EXPECT_EQ(verify_directory(ship_a.environment, ship_a.options).version, 1);
}

TEST_F(StartUp, APrimaryBehindItsWitnessOrWithoutOneServesNothing) {
  const Model latest = head.data();
  head.kill();
  head.copy("/m", "/latest");
  for (const bool witness : {true, false}) {
    witness ? head.copy("/old/db", "/m/db") : head.disk.remove_tree("/m/state");
    start_primary(head);
    EXPECT_EQ(head.refusal(), Code::kFenced);
    EXPECT_EQ(commit(head, put("a", "b")).error->code(), Code::kFenced);
    EXPECT_THAT(head.node().status().state_reason, testing::HasSubstr("tidemark restore"));
    EXPECT_FALSE(head.node().newest() || head.primary->heartbeat() || head.primary->vouch({}));
    head.stop();
    head.copy("/latest/db", "/m/db");
  }
  head.copy("/latest", "/m");
  start_primary(head);
  EXPECT_EQ(head.data(), latest);
}

TEST_F(StartUp, APrimaryRolledBackWholeIsFencedByAFollowerAtTheSameNumber) {
  start_offline();
  head.kill();
  head.copy("/m", "/image");
  const Instant imaged = world.clock.now();
  start_primary(head);
  write(50);
  ship(head, ship_a);
  const Model held = ship_a.data();
  head.kill();
  head.copy("/image", "/m");
  world.clock.jump(imaged - world.clock.now());
  start_primary(head);
  EXPECT_EQ(write(50), ship_a.shown().version);
  write();
  EXPECT_EQ(ship(head, ship_a), Verdict::kDiverged);
  EXPECT_EQ(ship_a.data(), held);

  SignedHeader unsigned_claim = sealed(ship_a)->position.header;
  ++unsigned_claim.point.version;
  EXPECT_FALSE(head.primary->confront(unsigned_claim));
  EXPECT_TRUE(head.primary->confront(sealed(ship_a)->position.header));
  head.lose_power();
  start_primary(head);
  EXPECT_EQ(head.refusal(), Code::kFenced);

  head.stop();
  restore(head);
  start_primary(head);
  EXPECT_FALSE(head.primary->confront(sealed(ship_a)->position.header));
  EXPECT_EQ(ship(head, ship_a), Verdict::kApplied);
  EXPECT_EQ(ship_a.data(), head.data());
  EXPECT_NE(ship_a.shown().restore_id, ship_a.first_restore_id);
}

TEST_F(StartUp, AMovedDirectoryKeepsItsWitnessAndACopyDoesNot) {
  const Version last = write();
  head.stop();
  head.copy("/m/db", "/m/moved");
  head.options.directory = "/m/moved";
  start_primary(head);
  EXPECT_EQ(head.refusal(), Code::kFenced);
  EXPECT_THAT(head.primary->status().state_reason, testing::HasSubstr("a copy of /m/db"));

  head.stop();
  head.disk.remove_tree("/m/db");
  for (int start = 0; start < 2; ++start) {
    start_primary(head);
    EXPECT_EQ(head.shown().version, last);
    head.lose_power();
  }

  start_primary(head);
  head.stop();
  head.copy("/m/moved", "/m/moved-again");
  head.disk.remove_tree("/m/moved");
  head.options.directory = "/m/moved-again";
  start_primary(head);
  EXPECT_EQ(head.shown().version, last);
}

TEST_F(StartUp, AnOldCopyAtAnotherPathIsStillBehindItsWitness) {
  head.stop();
  for (Machine* machine : {&head, &ship_a}) {
    machine->copy("/old/db", "/m/moved");
    machine->disk.remove_tree("/m/db");
    machine->options.directory = "/m/moved";
  }
  start_primary(head);
  start_offline();
  for (Machine* machine : {&head, &ship_a}) {
    EXPECT_THAT(machine->node().status().state_reason, testing::HasSubstr("which it has shown before"));
  }
}

TEST_F(StartUp, APrimaryThatIsAskingHoldsCommitsUntilItKnowsItsFate) {
  for (const bool replaced : {false, true}) {
    head.stop();
    head.primary = Primary::open(head.environment, world.scheduler, head.options, true);
    std::vector<CommitResult> results;
    head.primary->commit({put("a", "b")}, [&](auto ended) { results = std::move(ended); });
    world.scheduler.run_for(1s);
    EXPECT_TRUE(results.empty());
    EXPECT_EQ(head.refusal(), Code::kLoading);
    EXPECT_FALSE(head.primary->newest());
    if (replaced) {
      promote_directory(ship_a.environment, ship_a.options, *key);
      start_primary(ship_a);
      EXPECT_TRUE(head.primary->confront(sealed(ship_a)->position.header));
    }
    head.primary->stop_asking();
    world.scheduler.run_for(1s);
    ASSERT_EQ(results.size(), 1);
    EXPECT_EQ(results[0].error.has_value(), replaced);
    EXPECT_EQ(head.refusal(), replaced ? std::optional(Code::kFenced) : std::nullopt);
  }
}

TEST_F(StartUp, AFollowersDirectoryIsNoPrimaryJustBecauseItHasTheKey) {
  replace_file(ship_a.disk, "/m/db/primary.key", key->text());
  start_primary(ship_a);
  EXPECT_EQ(ship_a.refusal(), Code::kFenced);
}

}  // namespace
}  // namespace tidemark
