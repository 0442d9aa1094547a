#include <thread>

#include "store/churn.h"

namespace tidemark {
namespace {

// Each commit sets every 50th key, from an offset of its own, to its version.
constexpr int kSharedKeys = 2000;
constexpr int kStride = 50;

TEST(Threads, ReadersSealersAndCheckpointsSeeOnlyWholeVersions) {
  TestStore store;
  store.fill(kSharedKeys, "0");
  const auto repeat = [](auto work) {
    return std::jthread([work](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::yield()) work();
    });
  };
  const auto read = [&] {
    const SnapshotPtr snapshot = store->current();
    for (int key = 0; key < kSharedKeys; key += 37) {
      Version expected = snapshot->version();
      while (expected > 2 && expected % kStride != static_cast<Version>(key % kStride)) --expected;
      ASSERT_EQ(snapshot->get(TestStore::key(key)), std::to_string(expected > 2 ? expected : 0));
    }
  };
  {
    const std::array threads{repeat(read), repeat(read), repeat([&] { store->upkeep().maintain(); }),
                             repeat([&] { static_cast<void>(store->sync()->root_hash()); }),
                             repeat([&] { store->damage().scrub(20); })};
    for (Version version = 3; version < 150 || store->stats().checkpoints < 3; ++version) {
      Commit commit;
      for (int key = static_cast<int>(version % kStride); key < kSharedKeys; key += kStride) {
        commit.put(TestStore::key(key), std::to_string(version));
      }
      store->commit({&commit, 1});
    }
  }
  EXPECT_TRUE(store->damage().list().empty());
  store.expect_sound();
}

TEST(Threads, TheCleanerTakesNothingFromUnderReadersOrCommits) {
  const std::unique_ptr<Executor> spare = system_scheduler().make_executor("spare", 3);
  ChurnedStore store(1, kSharedKeys);
  store.options.spare_threads = {spare.get(), 2};
  store.open();
  const auto read = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const SnapshotPtr snapshot = store->current();
      for (int key = 0; key < kSharedKeys; key += 7)
        ASSERT_TRUE(snapshot->get(TestStore::key(key), Access::kFromDisk));
    }
  };
  const auto maintain = [&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::yield()) store->upkeep().maintain();
  };
  {
    const std::array threads{std::jthread(read), std::jthread(read), std::jthread(maintain)};
    while (store->stats().pages_moved < 500) {
      store->upkeep().make_room();
      store.touch(static_cast<int>(store.world.random.below(kSharedKeys)));
    }
  }
  store.expect_whole();
  spare->stop();
}

TEST(Threads, NoThreadGetsAnOlderVersionThanAnotherHasSeen) {
  TestStore store;
  std::atomic<Version> seen = 0;
  const auto read = [&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::yield()) {
      const Version least = seen;
      const Version version = store->current()->version();
      ASSERT_GE(version, least);
      seen = version;
    }
  };
  const std::array threads{std::jthread(read), std::jthread(read), std::jthread(read)};
  for (int i = 0; i < 1000; ++i) seen = store.commit(put("key", "value")).version;
}

TEST(Threads, AThreadThatHasStoppedReadingHoldsNoOldVersion) {
  TestStore store;
  std::weak_ptr<const Snapshot> old;
  store.commit(put("key", "old"));
  std::jthread([&] { old = store->current(); }).join();
  EXPECT_FALSE(old.expired());
  store.commit(put("key", "new"));
  EXPECT_TRUE(old.expired());
}

}  // namespace
}  // namespace tidemark
