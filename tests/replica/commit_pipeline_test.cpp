#include "replica/primary/commit_pipeline.h"

#include "store/store_fixture.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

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
  CommitPipeline pipeline(*store.operator->(), store.world.clock, store.world.scheduler, options,
                          {[&] { return sample(), false; }, sample, sample, [] {}});
  std::vector<Commit> commits(kCommits);
  for (int i = 0; i < kKeys; i += 10)
    commits[i / 10 % kCommits].put(TestStore::key(i), std::string(100, 'w'));
  commits[7].put(TestStore::key(1), std::string(1 << 20, 'x'));
  std::vector<std::vector<CommitResult>> answers;
  pipeline.submit(
      CommitCall::whole(std::move(commits), [&](auto results) { answers.push_back(std::move(results)); }));
  store.world.scheduler.run_for(10s);
  pipeline.stop();

  ASSERT_THAT(answers, testing::ElementsAre(testing::SizeIs(kCommits)));
  EXPECT_EQ(answers[0][7].error.value().code(), Code::kInvalid);
  for (int i = 0; i < kCommits; ++i) EXPECT_EQ(answers[0][i].version, i == 7 ? 0 : 3 + i - (i > 7 ? 1 : 0));
  EXPECT_LT(peak, store.options.commit_page_bytes + store.options.cache_bytes);
}

TEST(CommitPipeline, LeavesNoReadOfAPipelineToItsCallerOrTheWriter) {
  constexpr int kCalls = 8;
  constexpr int kCommits = 100;
  for (const bool system_has_pages : {true, false}) {
    TestStore store;
    store.fill(20'000, std::string(100, 'v'));
    store->checkpoint();
    store.options.cache_bytes = 64 << 20;
    system_has_pages ? store.open() : store.crash();
    ReplicaOptions options;
    options.store = store.options;
    uint64_t read_before_last_write = 0;
    const auto sample = [&] { read_before_last_write = store->stats().pages_read; };
    CommitPipeline pipeline(*store.operator->(), store.world.clock, store.world.scheduler, options,
                            {[] { return false; }, sample, [] {}, [] {}});
    const uint64_t read_at_first = store->stats().pages_read;
    const Version first = store->current()->version() + 1;
    int answered = 0;
    for (int call = 0; call < kCalls; ++call) {
      std::vector<Commit> commits(kCommits);
      for (int i = 0; i < kCommits; ++i)
        commits[i].put(TestStore::key(200 * i + 20 * call), std::string(100, 'w'));
      pipeline.submit(
          CommitCall::whole(std::move(commits), [&, call](const std::vector<CommitResult>& results) {
            for (int i = 0; i < kCommits; ++i) EXPECT_EQ(results.at(i).version, first + call * kCommits + i);
            ++answered;
          }));
    }
    EXPECT_EQ(store->stats().pages_read, read_at_first);
    store.world.scheduler.run_for(10s);
    pipeline.stop();

    EXPECT_EQ(answered, kCalls);
    EXPECT_GE(read_before_last_write, read_at_first + kCalls * kCommits);
    EXPECT_EQ(store->stats().pages_read, read_before_last_write);
  }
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
    if (!held && store->upkeep().needs_checkpoint_first()) held = store->sync();
    const StoreStats stats = store->stats();
    peak = std::max(peak, stats.cached_bytes + stats.unsaved_bytes + stats.held_memory_bytes);
    return false;
  };
  CommitPipeline pipeline(*store.operator->(), store.world.clock, store.world.scheduler, options,
                          {sample, [] {}, [] {}, [] {}});
  int acknowledged = 0;
  for (int i = 0; i < kCommits; ++i) {
    std::vector<Commit> commits(1);
    commits[0].put(TestStore::key(i * 7919 % kKeys), std::string(100, 'w'));
    pipeline.submit(CommitCall::whole(std::move(commits),
                                      [&](auto results) { acknowledged += results[0].error ? 0 : 1; }));
  }
  store.world.scheduler.run_for(60s);
  pipeline.stop();

  EXPECT_EQ(acknowledged, kCommits);
  EXPECT_TRUE(held);
  EXPECT_LE(peak, store.options.cache_bytes);
}

}  // namespace
}  // namespace tidemark
