// What a store does differently once its file is large. Here any file counts as such.
#include "store/churn.h"

namespace tidemark {
namespace {

constexpr int kLargeFileKeys = 6000;
constexpr uint64_t kReplayPages = 100;

class LargeFile : public testing::Test {
 protected:
  LargeFile() {
    store.options.cache_bytes = 4 << 20;
    store.options.large_file_bytes = 0;
    store.options.replay_pages = kReplayPages;
    store.open();
  }

  void touch_and_maintain() {
    store.touch(static_cast<int>(store.world.random.below(kLargeFileKeys)));
    while (store->upkeep().maintain()) {
    }
  }
  uint64_t most_pages_read_by_a_start(int changes_per_run) {
    uint64_t most = 0;
    for (int start = 0; start < 10; ++start) {
      for (int change = 0; change < changes_per_run; ++change) touch_and_maintain();
      store.crash();
      most = std::max(most, store->stats().pages_read);
    }
    store.expect_whole();
    return most;
  }
  uint64_t bytes_written_by_small_checkpoints() {
    store.open();
    for (int change = 0; change < 200; ++change) {
      store.touch(change * 29);
      store->checkpoint();
    }
    return store->stats().bytes_written;
  }

  ChurnedStore store{1, kLargeFileKeys};
};

TEST_F(LargeFile, AStartReadsNoMoreThanItsLimit) {
  for (const int changes : {70, 700}) EXPECT_LE(most_pages_read_by_a_start(changes), kReplayPages);
}

TEST_F(LargeFile, ASmallerOneHasNoSuchLimit) {
  store.options.large_file_bytes = 1 << 30;
  store.open();
  EXPECT_GT(most_pages_read_by_a_start(700), 2 * kReplayPages);
}

TEST_F(LargeFile, ShortRunsDoNotAddUpEvenInASmallerOne) {
  store.options.large_file_bytes = 1 << 30;
  store.open();
  EXPECT_LT(most_pages_read_by_a_start(70), 2 * kReplayPages);
}

TEST_F(LargeFile, NewPagesDoNotCountSinceAStartNeedNotReadThem) {
  Commit more;
  for (int i = kLargeFileKeys; i < 2 * kLargeFileKeys; ++i) more.put(TestStore::key(i), std::string(40, 'v'));
  store.commit(more);
  ASSERT_GT(store->stats().unsaved_bytes, 2 * kReplayPages * store->geometry().page_size);
  store->upkeep().maintain();
  EXPECT_EQ(store->stats().pages_written, 0);
  EXPECT_FALSE(store->upkeep().maintain());
}

TEST_F(LargeFile, TheCleanerWaitsForACheckpointThatIsDue) {
  while (store->stats().pages_moved == 0) {
    store.churn(20);
    store->upkeep().maintain();
  }
  store->checkpoint();
  for (int key = 0; key < kLargeFileKeys; key += 25) store.touch(key);
  store.world.clock.advance(std::chrono::seconds(1));
  const uint64_t moved = store->stats().pages_moved;
  store->upkeep().maintain();
  EXPECT_EQ(store->stats().pages_moved, moved);
  run_until_quiet(store);
  EXPECT_GT(store->stats().pages_moved, moved);
  store.expect_whole();
}

TEST_F(LargeFile, PatchesOfUpperPagesSaveWritesAndOutlastACrash) {
  const uint64_t whole = bytes_written_by_small_checkpoints();
  store.options.patches_upper_pages = true;
  EXPECT_LT(bytes_written_by_small_checkpoints(), whole - 200 * store->geometry().page_size / 2);
  store.crash();
  store.expect_whole();
  run_until_quiet(store);
  store.expect_whole();
}

}  // namespace
}  // namespace tidemark
