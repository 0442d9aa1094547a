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
  EXPECT_GT(versions[0], 2);
  for (int i = 0; i < 200; ++i) EXPECT_EQ(versions[i], versions[0] + i);
}

TEST_F(PrimaryTest, RefusesTooWideACommitWithoutReadingAllItsLeaves) {
  write(100'000);
  head.stop();
  head.options.store.commit_page_bytes = head.options.store.cache_bytes = 64 << 10;
  start_primary(head);
  const Version version = write();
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
  EXPECT_EQ(ship_a.node().status().snapshots_applied, 1);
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

TEST_F(PrimaryTest, SealsLessOftenWhileCommitsChangeManyPages) {
  size_t seals = 0;
  head.primary->on_sealed([&](const SealedPtr& /*next*/) { ++seals; });
  const auto seals_a_second = [&](int keys) {
    seals = 0;
    for (const Instant end = world.clock.now() + 1s; world.clock.now() < end; world.scheduler.run_for(20ms))
      write(keys);
    return seals;
  };
  EXPECT_LE(seals_a_second(12'000), 11U);
  EXPECT_GE(seals_a_second(1), 20U);
}

TEST_F(PrimaryTest, RefusesCommitsOnAFullDiskAndResumes) {
  write(100);
  head.disk.set_capacity(head.disk.bytes_in_use());
  const Commit large = put("large", std::string(100'000, 'x'));
  EXPECT_EQ(commit(head, large).error->code(), Code::kNoSpace);
  EXPECT_EQ(head.node().status().state, NodeState::kNoSpace);
  head.kill();
  start_primary(head);
  EXPECT_EQ(head.data().size(), 100);
  EXPECT_EQ(commit(head, large).error->code(), Code::kNoSpace);

  head.disk.set_capacity(1 << 30);
  world.scheduler.run_for(3s);
  EXPECT_EQ(head.node().status().state, NodeState::kServing);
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
  EXPECT_EQ(head.node().status().state, NodeState::kFailed);
}

TEST_F(PrimaryTest, SlowsCommitsDownWhileTheCacheIsFullOfUnsavedPages) {
  head.stop();
  head.options.store.cache_bytes = 64 << 10;
  start_primary(head);
  for (int i = 0; i < 300; ++i) {
    ASSERT_FALSE(commit(head, put(TestStore::key(i), std::string(4000, 'x'))).error);
    ASSERT_LT(head.node().status().store.unsaved_bytes, 72 << 10);
  }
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

}  // namespace
}  // namespace tidemark
