#include "store_fixture.h"

namespace tidemark {
namespace {

TEST(Commit, ConditionsSeeEarlierOperationsAndEarlierCommitsOfTheBatch) {
  TestStore store;
  std::vector<Commit> batch(4);
  batch[0].put("a", "1");
  batch[1].require("a", "1");
  batch[1].erase_range("", "b");
  batch[1].require_absent("a");
  batch[1].put("a", "2");
  batch[1].require("a", "2");
  batch[2].put("b", "lost");
  batch[2].require("\xff\xfe is not UTF-8", "1");
  batch[3].require_absent("b");
  batch[3].erase("a");
  batch[3].erase("a");
  batch[3].require_absent("a");
  const auto results = store->commit(batch);
  EXPECT_EQ(results[1].version, 3);
  EXPECT_EQ(results[2].error.value().code(), Code::kConflict);
  EXPECT_EQ(results[3].version, 4);
  EXPECT_EQ(results[3].erased, "10");
  EXPECT_EQ(contents(*store->sync()), Model());
}

TEST(Commit, IsNotReadBeforeItIsDurable) {
  TestStore store;
  const Commit commit = put("a", "1");
  store->commit({&commit, 1});
  store->upkeep().maintain();
  EXPECT_EQ(store->current()->get("a"), std::nullopt);
  EXPECT_EQ(store->sync()->get("a"), "1");
}

TEST(Commit, OneThatFailsHalfWayLeavesNothingAndSparesItsBatch) {
  TestStore store;
  std::vector batch{put("a", "1"), put("b", "2"), put("c", "3")};
  batch[1].put(std::string(500, 'k'), "too long a key for small pages");
  const auto results = store->commit(batch);
  EXPECT_EQ(results[1].error.value().code(), Code::kInvalid);
  EXPECT_EQ(results[2].version, 3);
  EXPECT_EQ(contents(*store->sync()), (Model{{"a", "1"}, {"c", "3"}}));
  store.expect_sound();
}

TEST(Commit, RefusesWhatIsOverALimit) {
  Commit commit;
  const std::string largest(kMaxValueBytes, 'v');
  EXPECT_EQ(code_thrown_by([&] { commit.put("", "v"); }), Code::kInvalid);
  EXPECT_EQ(code_thrown_by([&] { commit.erase(std::string(kMaxKeyBytes + 1, 'k')); }), Code::kInvalid);
  EXPECT_EQ(code_thrown_by([&] { commit.put("k", largest + "v"); }), Code::kInvalid);
  for (int i = 0; i < 3; ++i) commit.put("k", largest);
  EXPECT_EQ(code_thrown_by([&] { commit.put("k", largest); }), Code::kInvalid);
}

Commit scattered(int keys, int stride, Bytes value) {
  Commit commit;
  for (int i = 0; i < keys; i += stride) commit.put(TestStore::key(i), value);
  return commit;
}

TEST(Commit, ThatMakesTooManyPagesIsRefusedAloneButIsReplayed) {
  TestStore store;
  store.fill(40'000, std::string(40, 'v'));
  store->checkpoint();
  store.options.commit_page_bytes = 0;
  store.open();
  const auto threads = store.world.scheduler.make_executor("edit", 2);
  const std::vector<Commit> batch{put("a", "1"), scattered(40'000, 10, "wide"), put("b", "2")};
  for (const SpareThreads helpers : {SpareThreads{}, SpareThreads{threads.get(), 2}}) {
    const uint64_t read_before = store->stats().pages_read;
    const auto results = store->commit(batch, helpers);
    EXPECT_EQ(results[1].error.value().code(), Code::kInvalid);
    EXPECT_THAT(results[1].error.value().what(), testing::HasSubstr("split it"));
    EXPECT_EQ(results[2].version, results[0].version + 1);
    EXPECT_LT(store->stats().pages_read - read_before, 1000);
    EXPECT_EQ(store->sync()->get(TestStore::key(0)), std::string(40, 'v'));
  }
  threads->stop();
  // The limit is on each commit, not on the batch.
  std::vector<Commit> parts(40);
  for (int i = 0; i < 400; ++i) parts[i / 10].put(TestStore::key(100 * i), "split");
  for (const CommitResult& result : store->commit(parts)) EXPECT_FALSE(result.error);

  store.options.commit_page_bytes = 64 << 20;
  store.open();
  EXPECT_FALSE(store.commit(batch[1]).error);
  store.options.commit_page_bytes = 0;
  store.crash();
  EXPECT_EQ(store->current()->get(TestStore::key(39'990)), "wide");
  store.expect_sound();
}

// At a 256th of the real sizes, with the widest stamps.
TEST(Commit, OfAscendingKeysFitsThePageLimitWhateverTheSizes) {
  for (const size_t key_size : {3, 1024}) {
    for (const size_t value_size : {0, 340, 1010, 1370, 2030, 4100, 100'000}) {
      TestStore store(1, {4096});
      store.options.commit_page_bytes /= 256;
      store.open();
      store->relabel({.version = kVersionLimit / 2});
      Commit commit;
      for (uint32_t i = 0; i < kMaxCommitBytes / 256 / (key_size + value_size); ++i) {
        std::string key(bytes_of(std::byteswap(i)).substr(1));
        key.resize(key_size, 'k');
        commit.put(key, std::string(value_size, 'v'));
      }
      EXPECT_FALSE(store.commit(commit).error) << key_size << " " << value_size;
    }
  }
}

}  // namespace
}  // namespace tidemark
