#include "replica/primary/commit_pipeline.h"
#include "store/store_fixture.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

// A primary's store and pipeline, on a disk with little to spare. The values do not compress.
class ShortDisk {
 public:
  ShortDisk(uint64_t seed, int keys) : store(seed, Geometry{}), keys_(keys) {
    store.options = {.cache_bytes = size_t{16} << 20};
    store.open();
    store.world.disk.keep_all_in_memory();
    for (int key = 0; key < keys;) {
      Commit some;
      for (int i = 0; i < 100; ++i) some.put(TestStore::key(key++), value());
      store->upkeep().make_room();
      store.commit(some);
    }
    store->checkpoint();
    options_.store = store.options;
    const auto before_write = [this] { store.world.clock.advance(write_time); };
    pipeline_.emplace(*store.operator->(), store.world.clock, store.world.scheduler, options_,
                      CommitPipeline::Hooks{[] { return false; }, before_write, [] {}, [] {}});
  }
  ~ShortDisk() { pipeline_->stop(); }

  // Beyond what the pages take.
  void leave(uint64_t bytes) { store.world.disk.set_capacity(store->stats().used_bytes + bytes); }
  std::string value() { return store.world.random.bytes(1000); }

  std::vector<CommitResult> send(std::vector<Commit> commits) {
    std::vector<CommitResult> results;
    pipeline_->submit(
        CommitCall::whole(std::move(commits), [&](auto answers) { results = std::move(answers); }));
    for (int waited = 0; results.empty() && waited < 6000; ++waited) {
      store.world.scheduler.run_for(1ms);
      store->upkeep().maintain();
    }
    EXPECT_FALSE(results.empty()) << "neither taken nor refused";
    return results;
  }

  // A pipeline of overwrites: of a few hot keys or of any, narrow or wide, with ids or without.
  std::vector<Commit> overwrites(int round) {
    auto& random = store.world.random;
    const uint64_t among = round / 20 % 2 == 0 ? 50 : keys_;
    const int width = random.chance(0.2) ? 40 : 1;
    std::vector<Commit> commits(random.chance(0.1) ? 20 : 200 / width);
    for (Commit& commit : commits) {
      for (int i = 0; i < width; ++i)
        commit.put(TestStore::key(static_cast<int>(random.below(among))), value());
      if (random.chance(0.5)) commit.set_id(random.bytes(8));
      commit.set_since(store->current()->version());
    }
    return commits;
  }

  TestStore store;
  Duration write_time{};

 private:
  int keys_;
  ReplicaOptions options_;
  std::optional<CommitPipeline> pipeline_;
};

bool is_refused(const CommitResult& result) { return result.error && result.error->code() == Code::kNoSpace; }

class FullDisk : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Keys, FullDisk, testing::Values(1000, 20'000, 150'000));

TEST_P(FullDisk, TheDocumentedMarginRefusesNoOverwrite) {
  ShortDisk disk(GetParam(), GetParam());
  disk.leave(disk.store->stats().used_bytes / 10 + 16'000'000);
  for (int round = 0; round < 200; ++round) {
    for (const CommitResult& result : disk.send(disk.overwrites(round)))
      ASSERT_FALSE(result.error) << round << ": " << result.error->what();
  }
  disk.store.expect_sound();
}

TEST_P(FullDisk, ADeleteGetsAStoreOutOfADiskThatItFilled) {
  ShortDisk disk(GetParam(), GetParam());
  disk.leave(disk.store.world.disk.bytes_in_use() - disk.store->stats().used_bytes + 10'000'000);
  int next = GetParam();
  Version newest = 0;
  for (int refusals = 0; refusals < 1000;) {
    std::vector<Commit> commits(100);
    for (Commit& commit : commits) commit.put(TestStore::key(next++), disk.value());
    for (const CommitResult& result : disk.send(std::move(commits))) {
      refusals += is_refused(result) ? 1 : 0;
      if (result.error) continue;
      EXPECT_GT(result.version, std::exchange(newest, result.version));
    }
  }
  EXPECT_EQ(disk.store->current()->version(), newest) << "a refused commit changes nothing";
  EXPECT_TRUE(disk.store->stats().out_of_space);

  std::vector<Commit> commits(2);
  commits[0].put("large", disk.store.world.random.bytes(1 << 20));
  commits[1].erase_range(TestStore::key(GetParam() / 2), "");
  const auto results = disk.send(commits);
  ASSERT_TRUE(is_refused(results.at(0)));
  ASSERT_FALSE(results.at(1).error) << results[1].error->what();
  disk.store.world.scheduler.run_for(1s);
  EXPECT_FALSE(disk.send({commits[0]}).at(0).error);
  EXPECT_FALSE(disk.store->stats().out_of_space);
  disk.store.expect_sound();
}

// With new keys, until puts are refused even after a rest. Returns how many keys there are.
int fill_up(ShortDisk& disk, int keys) {
  disk.leave(disk.store.world.disk.bytes_in_use() - disk.store->stats().used_bytes + 12'000'000);
  for (int refusals = 0; refusals < 3;) {
    Commit commit;
    for (int i = 0; i < 20; ++i) commit.put(TestStore::key(keys + i), disk.value());
    if (is_refused(disk.send({commit}).at(0))) {
      ++refusals;
      disk.store.world.scheduler.run_for(1s);
    } else {
      keys += 20;
    }
  }
  return keys;
}

TEST_P(FullDisk, ScatteredDeletesAreTakenUntilPutsFitAgain) {
  ShortDisk disk(GetParam(), GetParam());
  const int keys = fill_up(disk, GetParam());
  std::vector<Commit> commits;
  for (int key = 0, stride = 7919; key < keys / 5; ++key) {
    commits.emplace_back().erase(TestStore::key(static_cast<int>(int64_t{key} * stride % keys)));
    if (commits.size() < 20) continue;
    for (const CommitResult& result : disk.send(std::exchange(commits, {})))
      ASSERT_FALSE(result.error) << key << ": " << result.error->what();
  }
  EXPECT_FALSE(disk.send({put("again", disk.value())}).at(0).error);
  disk.store.expect_sound();
}

TEST(FullDiskBatch, ARefusedDeleteDoesNotTakeTheNextWithIt) {
  ShortDisk disk(1, 20'000);
  const int keys = fill_up(disk, 20'000);
  std::vector<Commit> commits(2);
  for (int key = 0; key < keys; key += 10) commits[0].erase(TestStore::key(key));
  commits[1].erase_range(TestStore::key(keys / 2), "");
  // It is tried again for as long as it waits. If a try took no time, there would be one each millisecond.
  disk.write_time = 10ms;
  const auto results = disk.send(commits);
  EXPECT_TRUE(is_refused(results.at(0)));
  EXPECT_FALSE(results.at(1).error);
}

TEST(FullDiskWait, OutlastsASlowSyncOfTheUpkeepButNotAHungOne) {
  TestStore store;
  store.fill(100, "value");
  RoomWait wait(store.world.clock, [](RoomWish) { return false; });
  const auto waited = [&] {
    const Instant began = store.world.clock.now();
    while (wait.goes_on(*store.operator->())) store.world.clock.advance(10ms);
    return store.world.clock.now() - began;
  };
  std::optional<Duration> during_sync;
  store.world.disk.set_fault_hook([&](const DiskOperation& operation) {
    if (operation.kind == DiskOperation::Kind::kSync && !during_sync) during_sync = waited();
    return DiskFault::kNone;
  });
  store->upkeep().hurry_for_room();
  while (store->upkeep().maintain()) {
  }
  store.world.disk.set_fault_hook({});
  EXPECT_EQ(during_sync, 3s);
  store.world.clock.advance(1s);
  EXPECT_EQ(waited(), 500ms) << "with nothing left to do";
}

TEST(FullDiskLog, ALargeCommitsFileGoesSoThatItsRepeatFits) {
  ShortDisk disk(1, 1000);
  disk.leave(95'000'000);
  for (int repeat = 0; repeat < 3; ++repeat) {
    Commit commit;
    for (int key = 0; key < 26; ++key)
      commit.put(TestStore::key(key), disk.store.world.random.bytes(1'000'000));
    ASSERT_FALSE(disk.send({commit}).at(0).error) << repeat;
  }
  disk.store.crash();
  disk.store.expect_sound();
}

TEST(FullDiskHoles, AreNotTakenForRoom) {
  ShortDisk disk(1, 20'000);
  Commit purge;
  purge.erase_range("", TestStore::key(15'000));
  disk.store.commit(purge);
  disk.store->checkpoint();
  disk.store.world.scheduler.run_for(1min);
  disk.store->upkeep().free_disk();
  disk.store.open();
  disk.store.world.disk.set_capacity(disk.store.world.disk.bytes_in_use() + 3'000'000);
  ASSERT_GT(disk.store->stats().file_bytes, 2 * disk.store.world.disk.bytes_in_use());
  EXPECT_LT(disk.store->space().room_bytes(), 4'000'000);
}

// Small commits with ids, on a disk that may be too small for them all.
class FullDiskIds : public testing::Test {
 protected:
  static constexpr int kCommits = 20'000;
  static constexpr uint64_t kBytesOfIds = uint64_t{16} * kCommits;

  static Commit numbered(int number) {
    Commit commit;
    commit.put("key", std::to_string(number));
    commit.set_id(std::to_string(number));
    commit.set_since(1 + number);
    return commit;
  }

  void fill(uint64_t capacity) {
    store_.options.least_id_bytes = 4096;
    store_.open();
    store_.world.disk.set_capacity(capacity);
    for (int number = 0; number < kCommits; ++number) {
      store_->upkeep().make_room();
      ASSERT_EQ(store_.commit(numbered(number)).version, 2 + number);
      store_->upkeep().maintain();
    }
  }

  bool is_taken_after_a_wait(const Commit& commit) {
    for (int tries = 0; tries < 20; ++tries) {
      try {
        return !store_.commit(commit).error;
      } catch (const Error&) {
        store_->upkeep().free_disk();
      }
    }
    return false;
  }

  int remembered_after_a_crash() {
    store_.crash();
    int remembered = 0;
    for (int number = 0; number < kCommits; ++number) {
      const CommitResult again = store_.commit(numbered(number));
      EXPECT_TRUE(again.error ? again.error->code() == Code::kUnknown : again.version == Version(2 + number))
          << number;
      remembered += again.error ? 0 : 1;
    }
    return remembered;
  }

  TestStore store_;
};

TEST_F(FullDiskIds, AreLetGoEarlyAndTheirResendsThenGetUnknown) {
  fill(100'000);
  EXPECT_THAT(remembered_after_a_crash(), testing::AllOf(testing::Gt(1000), testing::Lt(kCommits)));
}

TEST_F(FullDiskIds, ReturnToTheDiskOnceItHasRoom) {
  fill(100'000);
  store_.world.disk.set_capacity(store_.world.disk.bytes_in_use() + kBytesOfIds + 30'000);
  store_.world.clock.advance(5s);
  store_->upkeep().free_disk();
  EXPECT_EQ(remembered_after_a_crash(), kCommits);
}

TEST_F(FullDiskIds, GiveWayOnlyToACommitThatThenFits) {
  fill(1'000'000'000);
  store_->checkpoint();
  store_->upkeep().free_disk();
  const uint64_t full = store_.world.disk.bytes_in_use() + 24'000;
  store_.world.disk.set_capacity(full);
  EXPECT_FALSE(is_taken_after_a_wait(put("large", store_.world.random.bytes(kBytesOfIds))));
  EXPECT_FALSE(is_taken_after_a_wait(put("beyond the margin", store_.world.random.bytes(40'000))));
  EXPECT_EQ(remembered_after_a_crash(), kCommits);

  for (int turn = 0; turn < 3; ++turn) {
    store_->upkeep().hurry_for_room();
    store_->upkeep().free_disk();
    store_.world.disk.set_capacity(store_.world.disk.bytes_in_use() + 14'000);
  }
  store_->upkeep().maintain();
  EXPECT_TRUE(is_taken_after_a_wait(put("fits", store_.world.random.bytes(9000))));
  EXPECT_THAT(remembered_after_a_crash(), testing::AllOf(testing::Gt(kCommits / 2), testing::Lt(kCommits)));
}

}  // namespace
}  // namespace tidemark
