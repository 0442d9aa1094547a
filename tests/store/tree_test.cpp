#include "page/page_pool.h"
#include "page/page_writer.h"
#include "store/random_commits.h"
#include "store/tree/page_split.h"
#include "store_fixture.h"

namespace tidemark {
namespace {

void expect_reads(const Snapshot& snapshot, const Model& model, RandomCommits& commits) {
  ASSERT_EQ(contents(snapshot), model);
  for (int i = 0; i < 10; ++i) {
    const KeyRange range{commits.key(), commits.key()};
    EXPECT_EQ(snapshot.get(range.low),
              model.contains(range.low) ? std::optional(model.at(range.low)) : std::nullopt);
    std::vector<std::string> expected;
    for (const auto& [key, value] : model) {
      if (range.contains(key)) expected.push_back(key);
    }
    std::vector<std::string> found;
    snapshot.scan(range, Direction::kBackward,
                  [&](Bytes key, Bytes) { return !found.emplace_back(key).empty(); });
    std::ranges::reverse(found);
    EXPECT_EQ(found, expected);
  }
}

// A follower makes each page from its cells, so edits in place must leave the same bytes.
void expect_canonical(const PageSource& pages, const Ref& ref) {
  const PageHandle page = pages.load(ref, Access::kOnce);
  Cells cells;
  page->append_cells(cells);
  Page* rebuilt = PagePool::take(pages.geometry().page_size);
  const PageHandle owner = PageHandle::adopt(rebuilt);
  PageWriter(*rebuilt).fill(page->level(), cells);
  ASSERT_EQ(rebuilt->hash(), page->hash());
  for (size_t i = 0; !page->is_leaf() && i < cells.size(); ++i) expect_canonical(pages, cells[i].ref);
}

class RandomHistory : public testing::TestWithParam<uint64_t> {
 protected:
  Geometry geometry{GetParam() % 4 == 3 ? 4096U : 512U};
  RandomCommits commits{GetParam(), geometry};
  SeededRandom random{~GetParam()};
  TestStore store{GetParam(), geometry};
  Model model;
};

TEST_P(RandomHistory, MatchesAMapAndOldSnapshotsStayExact) {
  std::vector<std::pair<SnapshotPtr, Model>> held;
  for (int round = 0; round < 300; ++round) {
    std::vector<Commit> batch;
    for (uint64_t left = random.skewed(1, 8); left > 0; --left) batch.push_back(commits.next(model));
    store->commit(batch);
    store->sync();
    for (uint64_t steps = random.skewed(0, 12); steps > 0; --steps) store->upkeep().maintain();
    if (random.chance(0.04)) held.emplace_back(store->current(), model);
    if (!held.empty() && random.chance(0.03)) {
      std::swap(random.pick(held), held.back());
      ASSERT_EQ(contents(*held.back().first), held.back().second);
      held.pop_back();
    }
    if (round % 30 == 29) {
      expect_reads(*store->current(), model, commits);
      expect_canonical(store->current()->pages(), store->current()->root());
      store.expect_sound();
    }
  }
  for (const auto& [snapshot, then] : held) ASSERT_EQ(contents(*snapshot), then);
}

TEST_P(RandomHistory, RootDependsOnTheCommitsAlone) {
  TestStore grouped(0, geometry);
  grouped.options.cache_bytes = size_t{1} << 30;
  grouped.open();
  for (int round = 0; round < 20; ++round) {
    std::vector<Commit> batch;
    for (int i = 0; i < 40; ++i) {
      store.commit(batch.emplace_back(commits.next(model)));
      for (uint64_t steps = random.skewed(0, 6); steps > 0; --steps) store->upkeep().maintain();
      if (random.chance(0.02)) store.crash();
    }
    grouped->commit(batch);
    ASSERT_EQ(grouped->sync()->root_hash(), store->current()->root_hash());
  }
  store.expect_sound();
}

TEST_P(RandomHistory, HelpersChangeNoResult) {
  const auto threads = system_scheduler().make_executor("edit", 3);
  TestStore helped(0, geometry);
  for (int round = 0; round < 150; ++round) {
    std::vector<Commit> batch;
    for (uint64_t left = random.skewed(1, 12); left > 0; --left) batch.push_back(commits.next(model));
    const auto expected = store->commit(batch);
    const auto results = helped->commit(batch, {.executor = threads.get(), .count = 3, .prompt = true}, 1);
    for (size_t i = 0; i < batch.size(); ++i) {
      ASSERT_EQ(results[i].version, expected[i].version);
      ASSERT_EQ(results[i].erased, expected[i].erased);
    }
    ASSERT_EQ(helped->sync()->root_hash(), store->sync()->root_hash());
    ASSERT_EQ(helped->current()->root().birth, store->current()->root().birth);
    helped->upkeep().maintain();
  }
  helped.expect_sound();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomHistory, testing::Range<uint64_t>(0, 24));

double bytes_per_payload_byte(TestStore& store) {
  const VerifyReport report = store->verify();
  return static_cast<double>(report.pages * store->geometry().page_size) /
         static_cast<double>(report.key_value_bytes);
}

TEST(Tree, AscendingRunsLeavePagesFullAnywhereInTheKeyspace) {
  TestStore store(1, Geometry{});
  for (int i = 0; i < 5000; ++i) {
    Commit commit;
    for (const char* family : {"a/", "m/", "z/"})
      commit.put(family + TestStore::key(i), std::string(100, 'v'));
    store.commit(commit);
  }
  EXPECT_LT(bytes_per_payload_byte(store), 1.12);
}

TEST(Tree, DescendingKeysAfterAFullLeafDoNotGetAPageEach) {
  TestStore store(1, Geometry{});
  for (int i = 0; i < 36; ++i) store.commit(put(TestStore::key(i), std::string(100, 'v')));
  for (int i = 9000; i > 5000; --i) store.commit(put(TestStore::key(i), std::string(100, 'v')));
  EXPECT_LT(bytes_per_payload_byte(store), 1.6);
}

TEST(Tree, RandomKeysLeavePagesMostlyFull) {
  TestStore store(1, Geometry{});
  SeededRandom random(1);
  Commit commit;
  for (int i = 0; i < 20'000; ++i) commit.put(fmt::format("{:016x}", random.next()), std::string(112, 'v'));
  store.commit(commit);
  EXPECT_LT(bytes_per_payload_byte(store), 1.32);
}

TEST(Tree, PoolingPagesWithLongPrefixesOfTheirOwnMakesNoExtraPages) {
  std::vector<std::string> keys;
  for (const char family : {'a', 'b', 'c'}) {
    for (int i = 100; i < 200; ++i) keys.push_back(std::string(900, family) + std::to_string(i));
  }
  Cells cells;
  for (const std::string& key : keys) cells.push_back({.key = {key, {}}, .value = "value", .stamp = 1});
  const auto pieces = split_cells(0, cells, 4096, std::nullopt);
  ASSERT_EQ(pieces.size(), 3);
  for (const auto piece : pieces) EXPECT_EQ(piece.size(), 100);
}

TEST(Tree, DeletesMergePages) {
  TestStore store(1, Geometry{});
  store.fill(20'000, std::string(100, 'v'));
  Commit most;
  for (int i = 0; i < 20'000; ++i) {
    if (i % 20 != 0) most.erase(TestStore::key(i));
  }
  store.commit(most);
  EXPECT_LT(bytes_per_payload_byte(store), 2.0);
}

TEST(Tree, RangeDeleteDoesNotReadTheLeavesThatItDrops) {
  TestStore store(1, Geometry{});
  store.fill(50'000, std::string(100, 'v'));
  store->checkpoint();
  store.open();
  Commit commit;
  commit.erase_range(TestStore::key(10), TestStore::key(49'990));
  store.commit(commit);
  EXPECT_LT(store->stats().pages_read, 50);
  EXPECT_EQ(contents(*store->current()).size(), 20);
  store.expect_sound();
}

TEST(Tree, HoldsTheLargestKeyAndValue) {
  TestStore store(1, Geometry{});
  const std::string key(kMaxKeyBytes, 'k');
  const std::string value = store.world.random.bytes(kMaxValueBytes);
  store.commit(put(key, value));
  store->checkpoint();
  store.open();
  EXPECT_TRUE(store->current()->get(key) == value);
  store.expect_sound();
}

}  // namespace
}  // namespace tidemark
