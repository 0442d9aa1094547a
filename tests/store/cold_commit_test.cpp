// The writer is one thread, so each read that it waits for holds up every commit.
#include <set>

#include "store/spoil.h"
#include "store_fixture.h"

namespace tidemark {
namespace {

// Of the data file, during its life.
struct ReadCount {
  explicit ReadCount(TestStore& store) : disk(store.world.disk) {
    disk.set_prefetch_hook([this](uint64_t offset, uint64_t size) { asked.emplace(offset, offset + size); });
    disk.set_fault_hook([this](const DiskOperation& operation) {
      if (operation.kind != DiskOperation::Kind::kRead || operation.path != "/db/data")
        return DiskFault::kNone;
      const auto covers = [&](const auto& hint) {
        return hint.first <= operation.offset && operation.offset + operation.size <= hint.second;
      };
      ++reads;
      not_asked += std::ranges::any_of(asked, covers) ? 0 : 1;
      return DiskFault::kNone;
    });
  }
  ReadCount(const ReadCount&) = delete;
  ~ReadCount() {
    disk.set_fault_hook({});
    disk.set_prefetch_hook({});
  }

  SimDisk& disk;
  std::set<std::pair<uint64_t, uint64_t>> asked;
  size_t reads = 0;
  size_t not_asked = 0;
};

class ColdCommit : public testing::Test {
 protected:
  static constexpr int kKeys = 20'000;

  ColdCommit() {
    store.fill(kKeys, std::string(40, 'v'));
    store->checkpoint();
    store.open();
    // The pages above the leaves are few, and stay cached on a node that has run for a while.
    for (int i = 0; i < kKeys; i += 100) store->current()->prefetch(TestStore::key(i));
  }

  uint64_t reads_after_warming(const Operation& operation) {
    EXPECT_TRUE(store->current()->warm(operation, Access::kKeep));
    const uint64_t before = store->stats().pages_read;
    Commit commit;
    commit.add(operation);
    EXPECT_FALSE(store.commit(commit).error);
    return store->stats().pages_read - before;
  }

  TestStore store{1, Geometry{}};
};

TEST_F(ColdCommit, WarmingLoadsTheSiblingsOfALeafThatOverflows) {
  for (int i = 300; i < kKeys; i += 1000)
    EXPECT_EQ(reads_after_warming({Operation::Kind::kPut, TestStore::key(i), std::string(900, 'w')}), 0) << i;
}

TEST_F(ColdCommit, PrefetchingManyPagesReachesTheRecordsBelowTheirPatches) {
  Commit commit;
  for (int i = 0; i < kKeys; i += 100)
    commit.add({Operation::Kind::kPut, TestStore::key(i), std::string(40, 'w')});
  ASSERT_FALSE(store.commit(commit).error);
  store->checkpoint();
  store.open();
  const SnapshotPtr snapshot = store->current();
  const PageSource& pages = snapshot->pages();
  PageHandle parent = pages.load(snapshot->root(), Access::kKeep);
  while (parent->level() > 1) parent = pages.load(parent->ref(0), Access::kKeep);
  std::vector<Ref> patched;
  for (size_t i = 0; i < parent->count(); ++i) {
    if (parent->ref(i).patch()) patched.push_back(parent->ref(i));
  }
  ASSERT_FALSE(patched.empty());

  const ReadCount count(store);
  pages.prefetch_all(patched);
  for (const Ref& leaf : patched) EXPECT_TRUE(pages.load(leaf, Access::kKeep)->is_leaf());
  EXPECT_GE(count.reads, 2 * patched.size());
  EXPECT_EQ(count.not_asked, 0);
}

// A file system may keep nothing of what it is asked to read ahead.
TEST_F(ColdCommit, PatchesThatLieTogetherAreReadTogether) {
  Commit commit;
  for (int i = 0; i < kKeys; i += 100)
    commit.add({Operation::Kind::kPut, TestStore::key(i), std::string(40, 'w')});
  ASSERT_FALSE(store.commit(commit).error);
  store->checkpoint();
  store.open();
  std::vector<Ref> patched;
  for (int i = 0; i < kKeys; i += 100) {
    if (const Ref leaf = page_of(*store->current(), TestStore::key(i)); leaf.patch()) patched.push_back(leaf);
  }
  ASSERT_GT(patched.size(), 50);
  store.open();
  const ReadCount count(store);
  store->current()->pages().prefetch_all(patched);
  EXPECT_GT(count.reads, 0);
  EXPECT_LT(count.reads, patched.size() / 10);
}

TEST_F(ColdCommit, WarmingLoadsTheSiblingsOfALeafThatThinsOut) {
  for (int i = 1300; i < 1500; ++i)
    EXPECT_EQ(reads_after_warming({Operation::Kind::kErase, TestStore::key(i)}), 0) << i;
  EXPECT_EQ(reads_after_warming({Operation::Kind::kEraseRange, TestStore::key(5000), TestStore::key(5500)}),
            0);
}

TEST_F(ColdCommit, WarmingForAnEditInPlaceLoadsOnlyItsPath) {
  ASSERT_TRUE(store->current()->get(TestStore::key(300)));
  EXPECT_TRUE(store->current()->warm({Operation::Kind::kPut, TestStore::key(300), std::string(40, 'w')},
                                     Access::kCachedOnly));
}

TEST_F(ColdCommit, AMemberAsksForSiblingsBeforeItReadsThem) {
  Commit commit;
  commit.put(TestStore::key(300), std::string(900, 'w'));
  const std::string record = store->rehearse({&commit, 1}, {}).record;
  store.open();
  ReadCount count(store);
  store->apply_record(record);
  EXPECT_GE(count.reads, 5);
  EXPECT_EQ(count.not_asked, 1) << "only the root";
}

TEST(ColdRangeErase, AsksForThePagesThatItDropsBeforeItReadsThem) {
  TestStore store;
  for (int first = 0; first < 60'000; first += 1000) {
    Commit commit;
    for (int i = first; i < first + 1000; ++i) commit.put(TestStore::key(i), std::string(40, 'v'));
    store.commit(commit);
    store->checkpoint();
  }
  store.open();
  ReadCount count(store);
  Commit commit;
  commit.erase_range(TestStore::key(100), TestStore::key(59'000));
  EXPECT_FALSE(store.commit(commit).error);
  EXPECT_GT(count.reads, 500);
  EXPECT_LT(count.not_asked, count.reads / 4);
  store.expect_sound();
}

}  // namespace
}  // namespace tidemark
