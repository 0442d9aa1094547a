// A delta that fits the cache is built there, and keeps every promise of one that is staged.
#include "replica/rig.h"
#include "store/directory.h"

namespace tidemark {
namespace {

class DeltaInMemory : public Rig {
 protected:
  DeltaInMemory() {
    ship_a.options.tuning.deltas_in_memory = true;
    ship_a.options.tuning.step_bytes = 4096;
    ship_a.options.tuning.save_bytes = 1;
    ship_a.options.store.cache_bytes = 16 << 20;
    write(3000);
    join(ship_a);
    write(3000);
    delta = body_for(want(ship_a), head);
    half = delta.chunks.size() / 2;
  }

  uint64_t pages_written() { return ship_a.node().status().store.pages_written; }
  bool stages() { return ship_a.disk.exists(ship_a.options.directory / kStagingFile); }
  void lose_power() {
    ship_a.lose_power();
    start_follower(ship_a);
    vouch(head, ship_a);
  }
  void expect_level() {
    EXPECT_EQ(ship_a.data(), head.data());
    EXPECT_FALSE(stages());
    expect_sound(ship_a);
  }

  EncodedBody delta;
  size_t half = 0;
};

TEST_F(DeltaInMemory, WritesNoPageBeforeItIsShownAndSurvivesAPowerLoss) {
  const uint64_t before = pages_written();
  ASSERT_EQ(send(ship_a, delta, 0, delta.chunks.size() - 1), Verdict::kTaken);
  EXPECT_EQ(pages_written(), before);
  EXPECT_FALSE(stages());
  ASSERT_EQ(send(ship_a, delta, delta.chunks.size() - 1), Verdict::kApplied);
  lose_power();
  expect_level();
}

TEST_F(DeltaInMemory, IsNotBegunIfItsStartPromisesTooMuchAndOtherCoresCanStageIt) {
  ASSERT_EQ(send(ship_a, delta), Verdict::kApplied);
  const auto chunks_before_it_stages = [&](unsigned threads) {
    ship_a.stop();
    ship_a.options.tuning.rebuild_threads = threads;
    ship_a.options.store.cache_bytes = 1 << 20;
    start_follower(ship_a);
    vouch(head, ship_a);
    write(60'000);
    const EncodedBody large = body_for(want(ship_a), head);
    size_t sent = 0;
    while (!stages() && send(ship_a, large, sent, sent + 1) == Verdict::kTaken) ++sent;
    EXPECT_EQ(send(ship_a, large, sent), Verdict::kApplied);
    return sent;
  };
  EXPECT_GT(chunks_before_it_stages(0), 30);
  EXPECT_LT(chunks_before_it_stages(1), 10);
  expect_level();
}

TEST_F(DeltaInMemory, BuildsOnTheUnsavedPagesOfTheOneBefore) {
  ASSERT_EQ(send(ship_a, delta), Verdict::kApplied);
  const uint64_t before = pages_written();
  write(3000);
  const EncodedBody next = body_for(want(ship_a), head);
  ASSERT_EQ(send(ship_a, next, 0, half), Verdict::kTaken);
  EXPECT_FALSE(stages());
  world.scheduler.run_for(3 * ship_a.options.store.checkpoint_interval);
  EXPECT_EQ(pages_written(), before);
  ASSERT_EQ(send(ship_a, next, half), Verdict::kApplied);
  lose_power();
  expect_level();
}

TEST_F(DeltaInMemory, OnUnsavedPagesSurvivesAStop) {
  ASSERT_EQ(send(ship_a, delta), Verdict::kApplied);
  write(3000);
  const EncodedBody next = body_for(want(ship_a), head);
  ASSERT_EQ(send(ship_a, next, 0, half), Verdict::kTaken);
  ship_a.stop();
  start_follower(ship_a);
  vouch(head, ship_a);
  EXPECT_FALSE(want(ship_a).partial);
  ASSERT_EQ(send(ship_a, next), Verdict::kApplied);
  expect_level();
}

TEST_F(DeltaInMemory, GoesOnInMemoryAfterALostLink) {
  const uint64_t before = pages_written();
  ASSERT_EQ(send(ship_a, delta, 0, half), Verdict::kTaken);
  EXPECT_EQ(want(ship_a).partial.value().chunks, half);
  EXPECT_EQ(pages_written(), before);
  ASSERT_EQ(send(ship_a, delta, half), Verdict::kApplied);
  expect_level();
}

TEST_F(DeltaInMemory, GoesOnInMemoryIfTheLinkIsLostWhileItIsStillSmall) {
  ship_a.stop();
  ship_a.options.tuning.step_bytes = 16 << 10;
  start_follower(ship_a);
  vouch(head, ship_a);
  ASSERT_EQ(send(ship_a, delta, 0, 1), Verdict::kTaken);
  EXPECT_FALSE(stages());
  EXPECT_EQ(want(ship_a).partial.value().chunks, 1);
  ASSERT_EQ(send(ship_a, delta, 1, half), Verdict::kTaken);
  EXPECT_FALSE(stages());
  ASSERT_EQ(send(ship_a, delta, half), Verdict::kApplied);
  expect_level();
}

TEST_F(DeltaInMemory, CountsTowardANewerTarget) {
  ASSERT_EQ(send(ship_a, delta, 0, half), Verdict::kTaken);
  write(10);
  const EncodedBody rest = body_for(want(ship_a), head);
  EXPECT_LT(rest.chunks.size(), half + 4);
  ASSERT_EQ(send(ship_a, rest), Verdict::kApplied);
  expect_level();
}

TEST_F(DeltaInMemory, CountsTowardANewerTargetThoughTheRestoreIdChangesAfterTheWant) {
  ship_a.lose_power();
  start_follower(ship_a);
  ASSERT_EQ(send(ship_a, delta, 0, half), Verdict::kTaken);
  write(10);
  const EncodedBody rest = body_for(want(ship_a), head);
  world.scheduler.run_for(10s);
  ASSERT_NE(ship_a.shown().restore_id, ship_a.first_restore_id);
  ASSERT_EQ(send(ship_a, rest), Verdict::kApplied);
  expect_level();
}

TEST_F(DeltaInMemory, KeepsTheChunksBeforeABadOne) {
  EncodedBody bad = delta;
  bad.chunks[half] = delta.chunks[half + 1];
  ASSERT_EQ(send(ship_a, bad), Verdict::kBadBody);
  const EncodedBody rest = body_for(want(ship_a), head);
  EXPECT_LT(rest.chunks.size(), half + 4);
  ASSERT_EQ(send(ship_a, rest), Verdict::kApplied);
  expect_level();
}

TEST_F(DeltaInMemory, MayHaveMoreBytesOnAMachineWithMemoryToSpare) {
  const uint64_t cache = ship_a.options.store.cache_bytes;
  ship_a.stop();
  for (const bool spare : {false, true}) {
    ship_a.options.tuning.machine_memory_bytes = spare ? 3 * cache : cache + cache / 4;
    start_follower(ship_a);
    vouch(head, ship_a);
    write(15'000, Values::kNoise);
    const EncodedBody large = body_for(want(ship_a), head);
    ASSERT_EQ(send(ship_a, large, 0, large.chunks.size() - 1), Verdict::kTaken);
    EXPECT_EQ(stages(), !spare);
    ASSERT_EQ(send(ship_a, large, large.chunks.size() - 1), Verdict::kApplied);
    expect_level();
  }
}

TEST_F(DeltaInMemory, IsStagedOnceItOutgrowsTheCache) {
  ship_a.stop();
  ship_a.options.store.cache_bytes = 256 << 10;
  ship_a.options.tuning.rebuild_threads = 0;
  start_follower(ship_a);
  vouch(head, ship_a);
  write(10'000, Values::kNoise);
  const EncodedBody large = body_for(want(ship_a), head);
  ASSERT_EQ(send(ship_a, large, 0, 2), Verdict::kTaken);
  EXPECT_FALSE(stages());
  ASSERT_EQ(send(ship_a, large, 2, large.chunks.size() - 1), Verdict::kTaken);
  EXPECT_TRUE(stages());
  ASSERT_EQ(send(ship_a, large, large.chunks.size() - 1), Verdict::kApplied);
  expect_level();
}

}  // namespace
}  // namespace tidemark
