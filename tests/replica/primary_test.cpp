#include "replica/holds.h"
#include "replica/primary/commit_pipeline.h"
#include "replica/rig.h"

namespace tidemark {
namespace {

using PrimaryTest = Rig;

TEST_F(PrimaryTest, KeepsTheOrderOfCommitsThatWaitForColdLeaves) {
  write(3000);
  head.stop();
  start_primary(head);
  std::vector<Version> versions(200);
  for (int i = 0; i < 200; ++i) {
    head.primary->commit({put(TestStore::key(i % 2 == 0 ? i * 13 : 0), "new")},
                         [&versions, i](auto results) { versions[i] = results[0].version; });
  }
  world.scheduler.run_for(1s);
  for (int i = 0; i < 200; ++i) EXPECT_EQ(versions[i], 3 + i);
}

TEST_F(PrimaryTest, RefusesTooWideACommitWithoutReadingAllItsLeaves) {
  const Version version = write(100'000);
  head.stop();
  head.options.store.commit_page_bytes = head.options.store.cache_bytes = 64 << 10;
  start_primary(head);
  Commit wide;
  for (int i = 0; i < 100'000; i += 5) wide.put(TestStore::key(i), "new");
  uint64_t bytes_read = 0;
  head.disk.set_fault_hook([&](const DiskOperation& operation) {
    if (operation.kind == DiskOperation::Kind::kRead) bytes_read += operation.size;
    return DiskFault::kNone;
  });
  EXPECT_EQ(commit(head, wide).error.value().code(), Code::kInvalid);
  head.disk.set_fault_hook({});
  EXPECT_LT(bytes_read, 8 * head.options.store.cache_bytes);
  EXPECT_EQ(write(), version + 1);
}

TEST(CommitPipeline, DoesNotHoldThePagesOfAllTheWideCommitsOfOneCall) {
  constexpr int kCommits = 20;
  constexpr int kKeys = 60'000;
  TestStore store;
  store.fill(kKeys, std::string(100, 'v'));
  store->checkpoint();
  store.options.commit_page_bytes = 512 << 10;
  store.open();
  ReplicaOptions options;
  options.store = store.options;
  uint64_t peak = 0;
  const auto sample = [&] { peak = std::max(peak, store->stats().unsaved_bytes); };
  CommitPipeline pipeline(*store.operator->(), store.world.scheduler, options, false,
                          {[&] { return sample(), false; }, sample, sample, [] {}});
  std::vector<Commit> commits(kCommits);
  for (int i = 0; i < kKeys; i += 10)
    commits[i / 10 % kCommits].put(TestStore::key(i), std::string(100, 'w'));
  commits[7].put(TestStore::key(1), std::string(1 << 20, 'x'));
  std::vector<std::vector<CommitResult>> answers;
  pipeline.submit(std::move(commits), [&](auto results) { answers.push_back(std::move(results)); });
  store.world.scheduler.run_for(10s);
  pipeline.stop();

  ASSERT_THAT(answers, testing::ElementsAre(testing::SizeIs(kCommits)));
  EXPECT_EQ(answers[0][7].error.value().code(), Code::kInvalid);
  for (int i = 0; i < kCommits; ++i) EXPECT_EQ(answers[0][i].version, i == 7 ? 0 : 3 + i - (i > 7 ? 1 : 0));
  EXPECT_LT(peak, store.options.commit_page_bytes + store.options.cache_bytes);
}

TEST(CommitPipeline, StaysWithinTheCacheUnderOverloadWhileTheFullestVersionIsHeld) {
  constexpr int kKeys = 60'000;
  constexpr int kCommits = 6000;
  TestStore store;
  store.fill(kKeys, std::string(100, 'v'));
  store->checkpoint();
  store.options.cache_bytes = 2 << 20;
  store.options.unsaved_bytes = store.options.cache_bytes / 4;
  store.options.checkpoint_log_bytes = 1 << 30;
  store.open();
  ReplicaOptions options;
  options.store = store.options;
  options.tuning.batch_bytes = 1000;
  uint64_t peak = 0;
  SnapshotPtr held;
  // Nothing else maintains the store, so checkpoints are always as late as they can be.
  const auto sample = [&] {
    if (!held && store->needs_checkpoint_first()) held = store->sync();
    const StoreStats stats = store->stats();
    peak = std::max(peak, stats.cached_bytes + stats.unsaved_bytes + stats.held_memory_bytes);
    return false;
  };
  CommitPipeline pipeline(*store.operator->(), store.world.scheduler, options, false,
                          {sample, [] {}, [] {}, [] {}});
  int acknowledged = 0;
  for (int i = 0; i < kCommits; ++i) {
    std::vector<Commit> commits(1);
    commits[0].put(TestStore::key(i * 7919 % kKeys), std::string(100, 'w'));
    pipeline.submit(std::move(commits), [&](auto results) { acknowledged += results[0].error ? 0 : 1; });
  }
  store.world.scheduler.run_for(60s);
  pipeline.stop();

  EXPECT_EQ(acknowledged, kCommits);
  EXPECT_TRUE(held);
  EXPECT_LE(peak, store.options.cache_bytes);
}

TEST_F(PrimaryTest, LosesNoAcknowledgedCommitAndNoFollowerAtAnyPowerLoss) {
  write(300);
  join(ship_a);
  for (uint64_t changes = 0; changes < 60; ++changes) {
    head.disk.fault_after(changes, DiskFault::kHalt);
    std::string last;
    for (int i = 0; !head.disk.halted(); ++i) {
      if (commit(head, put("count", fmt::format("{}.{}", changes, i))).error) break;
      last = fmt::format("{}.{}", changes, i);
      ASSERT_EQ(ship(head, ship_a), Verdict::kApplied);
      world.scheduler.run_for(3s);
    }
    const Version shown = head.shown().version;
    head.lose_power();
    start_primary(head);
    ASSERT_GE(head.shown().version, shown);
    if (!last.empty() && head.shown().version == shown) {
      ASSERT_EQ(head.data()["count"], last);
    }
    ASSERT_FALSE(head.primary->confront(sealed(ship_a)->position.header));
  }
  EXPECT_EQ(ship_a.node().health().snapshots_applied, 1);
  expect_sound(head);
}

TEST_F(PrimaryTest, SealsAtMostOnceAnInterval) {
  std::vector<Version> sealed;
  head.primary->on_sealed([&](const SealedPtr& next) { sealed.push_back(next->position.version()); });
  for (int i = 0; i < 400; ++i) {
    write();
    world.scheduler.run_for(1ms);
  }
  world.scheduler.run_for(50ms);
  EXPECT_THAT(sealed.size(), testing::AllOf(testing::Ge(10), testing::Le(14)));
  EXPECT_EQ(sealed.back(), head.shown().version);
}

TEST_F(PrimaryTest, RefusesCommitsOnAFullDiskAndResumes) {
  write(100);
  head.disk.set_capacity(head.disk.bytes_in_use());
  const Commit large = put("large", std::string(100'000, 'x'));
  EXPECT_EQ(commit(head, large).error->code(), Code::kNoSpace);
  EXPECT_EQ(head.node().health().condition, Condition::kNoSpace);
  head.kill();
  start_primary(head);
  EXPECT_EQ(head.data().size(), 100);
  EXPECT_EQ(commit(head, large).error->code(), Code::kNoSpace);

  head.disk.set_capacity(1 << 30);
  world.scheduler.run_for(3s);
  EXPECT_EQ(head.node().health().condition, Condition::kSound);
  EXPECT_FALSE(commit(head, large).error);
}

TEST_F(PrimaryTest, StopsWritingAfterAFailedSyncAndGoesOnReading) {
  const Version version = write();
  head.disk.set_fault_hook([](const DiskOperation& operation) {
    return operation.kind == DiskOperation::Kind::kSync ? DiskFault::kError : DiskFault::kNone;
  });
  EXPECT_THAT(commit(head, put("a", "b")).error->what(), testing::HasSubstr("may or may not"));
  head.disk.set_fault_hook({});
  EXPECT_TRUE(commit(head, put("a", "c")).error);
  EXPECT_EQ(head.shown().version, version);
  EXPECT_EQ(head.node().health().condition, Condition::kFailed);
}

TEST_F(PrimaryTest, SlowsCommitsDownWhileTheCacheIsFullOfUnsavedPages) {
  head.stop();
  head.options.store.cache_bytes = 64 << 10;
  start_primary(head);
  for (int i = 0; i < 300; ++i) {
    ASSERT_FALSE(commit(head, put(TestStore::key(i), std::string(4000, 'x'))).error);
    ASSERT_LT(head.node().health().store.unsaved_bytes, 72 << 10);
  }
}

TEST_F(PrimaryTest, HoldsAcknowledgementsUntilEnoughFollowersHaveTheCommit) {
  join(ship_a);
  join(ship_b);
  head.stop();
  start_primary(head, 2);
  Commit once = put("a", "b");
  once.set_id("token");
  int acknowledged = 0;
  head.primary->commit({once}, [&](auto) { ++acknowledged; });
  world.scheduler.run_for(1s);
  head.primary->commit({once}, [&](auto) { ++acknowledged; });
  ship(head, ship_a);
  vouch(head, ship_a);
  vouch(head, ship_a);
  Standing elsewhere = ship_a.follower->standing();
  ++elsewhere.follower_id;
  ++elsewhere.held.epoch;
  head.primary->hear("c", elsewhere);
  world.scheduler.run_for(1s);
  EXPECT_EQ(acknowledged, 0);
  ship(head, ship_b);
  vouch(head, ship_b);
  EXPECT_EQ(acknowledged, 2);
}

TEST_F(PrimaryTest, SaysWhenCommitsHaveWaitedLongForFollowers) {
  join(ship_a);
  head.stop();
  start_primary(head, 1);
  for (int round = 0; round < 2; ++round) {
    head.primary->commit({put("a", "b")}, [](auto) {});
    world.scheduler.run_for(1s);
    EXPECT_EQ(head.node().health().reason, "");
    world.scheduler.run_for(2s);
    EXPECT_THAT(head.node().health().reason, testing::HasSubstr("1 commits are unacknowledged"));
    ship(head, ship_a);
    vouch(head, ship_a);
    world.scheduler.run_for(10s);
    EXPECT_EQ(head.node().health().reason, "");
  }
}

TEST_F(PrimaryTest, CountsAFollowerThatLostItsWitnessOnceAndLiveNamesakesTwice) {
  join(ship_a);
  head.stop();
  start_primary(head, 2);
  int acknowledged = 0;
  const auto commit_and_ship = [&] {
    head.primary->commit({put("a", "b")}, [&](auto) { ++acknowledged; });
    world.scheduler.run_for(1s);
    ship(head, ship_a);
    vouch(head, ship_a);
  };
  commit_and_ship();
  const Standing before = ship_a.follower->standing();
  ship_a.kill();
  ship_a.disk.remove_tree("/m/state");
  start_follower(ship_a);
  head.primary->hear("a", ship_a.follower->standing());
  vouch(head, ship_a);
  head.primary->hear("a", before);
  commit_and_ship();
  head.primary->hear("a", before);
  EXPECT_EQ(acknowledged, 0);

  ship_b.name = "a";
  join(ship_b);
  commit_and_ship();
  ship(head, ship_b);
  vouch(head, ship_b);
  EXPECT_EQ(acknowledged, 3);
}

TEST_F(PrimaryTest, WaitsForAVersionOrTimesOut) {
  const Version version = write();
  EXPECT_EQ(wait_version(head, version, 0s)->version, version);
  const Instant start = world.clock.now();
  EXPECT_EQ(wait_version(head, version + 1, 2s).error().code(), Code::kTimeout);
  EXPECT_GE(world.clock.now() - start, 2s);
  head.primary->commit({put("a", "b")}, [](auto) {});
  EXPECT_EQ(wait_version(head, version + 1, Duration::max())->version, version + 1);
}

TEST_F(PrimaryTest, KeepsAPinForItsTime) {
  const Version version = write(100);
  const Model before = contents(*head.node().pin(60s));
  write(100);
  world.scheduler.run_for(50s);
  head.node().renew_pin(version, 20s);
  world.scheduler.run_for(15s);
  EXPECT_EQ(contents(*head.node().pinned(version)), before);
  world.scheduler.run_for(10s);
  EXPECT_EQ(code_thrown_by([&] { head.node().pinned(version); }), Code::kExpired);
  EXPECT_EQ(head.node().health().store.held_disk_bytes, 0);
}

TEST_F(PrimaryTest, PinsAloneNeverKeepATransferWaiting) {
  const auto cost_of_a_pin = [&] {
    write(1000);
    world.scheduler.run_for(30s);
    head.node().pin(24h);
    write(1000);
    world.scheduler.run_for(30s);
    return head.node().health().store.held_disk_bytes;
  };
  head.options.tuning.hold_budget_bytes = cost_of_a_pin() * 8 / 7;
  head.stop();
  start_primary(head);
  cost_of_a_pin();
  ASSERT_EQ(code_thrown_by([&] { head.node().pin(1s); }), Code::kNoSpace);
  for (int turn = 0; turn < 2; ++turn) {
    const auto transfer = head.node().hold(head.shown().version, [] {}, false);
    EXPECT_EQ(code_thrown_by([&] { head.node().hold(head.shown().version, [] {}, false); }), Code::kNoSpace);
  }
}

TEST_F(PrimaryTest, ABriefHoldEndsALoneHolderOnlyIfItLasts) {
  Holds holds(world.clock, head.options);
  bool ended = false;
  const auto lone = holds.hold(1, [&] { ended = true; }, false);
  const StoreStats overrun{.held_memory_bytes = 2 * head.options.store.cache_bytes + (uint64_t{128} << 20)};
  holds.review(overrun);
  const auto brief = holds.hold(2, [] {}, true);
  holds.review(overrun);
  EXPECT_FALSE(ended);
  world.scheduler.run_for(6s);
  holds.review(overrun);
  EXPECT_TRUE(ended);
}

TEST_F(PrimaryTest, KeepsPinsAndBackupsWithinTheBudget) {
  head.stop();
  head.options.tuning.hold_budget_bytes = 200 << 10;
  start_primary(head);
  const Version first = write(1000);
  world.scheduler.run_for(30s);
  auto stalled = world.await<std::expected<std::unique_ptr<Download>, Error>>(
      [&](auto done) { start_backup(head.node(), *workers, done); });
  for (int round = 0; round < 30; ++round) {
    code_thrown_by([&] { head.node().pin(24h); });
    write(1000);
    world.scheduler.run_for(30s);
    ASSERT_LE(head.node().health().store.held_disk_bytes, 200 << 10);
  }
  EXPECT_EQ(code_thrown_by([&] { head.node().pinned(first); }), Code::kExpired);
  EXPECT_EQ(code_thrown_by([&] { drain(std::move(stalled)); }), Code::kExpired);
}

}  // namespace
}  // namespace tidemark
