#include "store/tree/listed_tree.h"

#include <thread>

#include "store/random_commits.h"
#include "store_fixture.h"
#include "support/step_list.h"

namespace tidemark {
namespace {

struct LeavesCompared {
  size_t built = 0;
  size_t put_off = 0;
};

void expect_same_tree(const PageSource& real, const Ref& wanted, const ListedTree& tree, const Ref& ref,
                      LeavesCompared& leaves) {
  ASSERT_EQ(hash_of(ref), hash_of(wanted));
  ASSERT_EQ(ref.birth, wanted.birth);
  if (ref.where == wanted.where) return;
  const PageHandle expected = real.load(wanted, Access::kOnce);
  PageHandle page;
  try {
    page = tree.load(ref, Access::kOnce);
  } catch (const Error& error) {
    ASSERT_TRUE(expected->is_leaf() && error.code() == Code::kLoading) << error.what();
    ++leaves.put_off;
    return;
  }
  ASSERT_EQ(page->hash(), expected->hash());
  if (page->is_leaf()) return static_cast<void>(++leaves.built);
  for (size_t i = 0; i < page->count(); ++i)
    ASSERT_NO_FATAL_FAILURE(expect_same_tree(real, expected->ref(i), tree, page->ref(i), leaves));
}

class ListedTrees : public testing::Test {
 protected:
  ListedTrees() {
    store.fill(5000, "first");
    store->checkpoint();
    base = store->current();
  }
  std::string list_of(const Commit& commit) {
    const SnapshotPtr before = store->current();
    store.commit(commit);
    return step_list(*before, *store->current());
  }
  std::string list_of_scattered(int round) {
    Commit commit;
    for (int key = round; key < 5000; key += 499)
      commit.put(TestStore::key(key), fmt::format("{:40}", round));
    return list_of(commit);
  }
  void expect_current(const ListedTree& tree, const Ref& root) {
    LeavesCompared leaves;
    expect_same_tree(store->current()->pages(), store->current()->root(), tree, root, leaves);
    EXPECT_GT(leaves.built, 0);
    EXPECT_EQ(leaves.put_off, 0);
  }
  static std::string value_in(const ListedTree& tree, const Ref& root, Bytes key) {
    const PageHandle leaf = find_leaf(tree, root, key).page;
    const size_t index = leaf->lower_bound(key);
    return leaf->holds(index, key) ? std::string(leaf->cell(index).value) : "absent";
  }

  TestStore store;
  SnapshotPtr base;
};

TEST(RandomListedTrees, EveryStepsTreeIsBuiltExactly) {
  LeavesCompared leaves;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    TestStore store(seed);
    RandomCommits commits(seed, Geometry{512});
    Model model;
    for (uint64_t i = 0; i < seed % 5 * 60; ++i) store.commit(commits.next(model));
    if (seed % 4 != 0) store->checkpoint();
    SnapshotPtr last = store->current();
    ListedTree tree(last);
    std::vector<std::pair<SnapshotPtr, Ref>> steps;
    for (int step = 0; step < 60; ++step) {
      for (int i = 0; i <= step % 4; ++i) store.commit(commits.next(model));
      steps.emplace_back(store->current(), tree.add(step_list(*last, *store->current(), step % 2 == 0)));
      last = store->current();
    }
    for (const auto& [real, root] : steps)
      ASSERT_NO_FATAL_FAILURE(expect_same_tree(real->pages(), real->root(), tree, root, leaves));
  }
  EXPECT_GT(leaves.built, 10'000);
  EXPECT_GT(leaves.put_off, 0);
}

TEST_F(ListedTrees, ListsReadNoPageAndAKeyReadsOnlyItsPath) {
  TestStore cold;
  cold.fill(5000, "first");
  cold->checkpoint();
  cold.crash();
  const uint64_t before = cold->stats().pages_read;
  ListedTree tree(cold->current());
  Ref root;
  for (int round = 0; round < 20; ++round) root = tree.add(list_of_scattered(round));
  EXPECT_EQ(cold->stats().pages_read, before);
  EXPECT_EQ(root.hash, store->current()->root_hash());

  EXPECT_EQ(value_in(tree, root, TestStore::key(499 + 7)), fmt::format("{:40}", 7));
  const unsigned height = base->pages().load(base->root(), Access::kOnce)->level();
  EXPECT_GE(height, 3);
  EXPECT_LE(cold->stats().pages_read - before, 2 * (height + 1));
}

TEST_F(ListedTrees, ListsFitTheSameTreeInOtherPlaces) {
  TestStore other;
  other.fill(5000, "first");
  ListedTree tree(other->current());
  ASSERT_NE(other->current()->root().where, base->root().where);
  const Ref root = tree.add(list_of_scattered(0));
  EXPECT_EQ(value_in(tree, root, TestStore::key(499)), fmt::format("{:40}", 0));
  EXPECT_EQ(value_in(tree, root, TestStore::key(500)), "first");
}

TEST_F(ListedTrees, AKeyOfEveryStepHasItsValueInEach) {
  ListedTree tree(base);
  std::vector<Ref> roots;
  for (int step = 0; step < 300; ++step)
    roots.push_back(tree.add(list_of(put(TestStore::key(7), std::to_string(step)))));
  for (int step = 0; step < 300; ++step)
    EXPECT_EQ(value_in(tree, roots[step], TestStore::key(7)), std::to_string(step));
}

TEST_F(ListedTrees, ReadersKeepTheirVersionWhileListsAreAdded) {
  ListedTree tree(base);
  const Ref first = tree.add(list_of_scattered(0));
  std::vector<std::string> lists;
  for (int round = 1; round < 200; ++round) lists.push_back(list_of_scattered(round));
  std::atomic<int> reads = 0;
  const std::jthread reader([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++reads) {
      EXPECT_EQ(value_in(tree, first, TestStore::key(499)), fmt::format("{:40}", 0));
      EXPECT_EQ(value_in(tree, first, TestStore::key(500)), "first");
    }
  });
  Ref root;
  for (std::string& list : lists) {
    for (const int seen = reads; reads == seen;) std::this_thread::yield();
    root = tree.add(std::move(list));
  }
  expect_current(tree, root);
}

TEST_F(ListedTrees, ATreeLosesItsLevelsAndGrowsThemAgain) {
  ListedTree tree(base);
  Commit erase;
  erase.erase_range(TestStore::key(3), "");
  const Ref small = tree.add(list_of(erase));
  EXPECT_TRUE(tree.load(small, Access::kOnce)->is_leaf());
  Commit grow;
  for (int key = 3; key < 9000; ++key) grow.put(TestStore::key(key), "second");
  expect_current(tree, tree.add(list_of(grow)));
  EXPECT_EQ(value_in(tree, small, TestStore::key(100)), "absent");
}

TEST_F(ListedTrees, ALeafWithALargeValueWaitsForTheReplayAndOthersDoNot) {
  ListedTree tree(base);
  const Ref root = tree.add(list_of(put(TestStore::key(7), std::string(5000, 'x'))));
  EXPECT_EQ(code_thrown_by([&] { value_in(tree, root, TestStore::key(7)); }), Code::kLoading);
  EXPECT_EQ(value_in(tree, root, TestStore::key(4000)), "first");
}

TEST_F(ListedTrees, AMissingListGivesNoOlderValue) {
  ListedTree tree(base);
  list_of(put(TestStore::key(7), "second"));
  const Ref root = tree.add(list_of(put(TestStore::key(4000), "third")));
  EXPECT_EQ(code_thrown_by([&] { value_in(tree, root, TestStore::key(7)); }), Code::kCorrupt);
}

TEST_F(ListedTrees, ACutListChangesNothing) {
  ListedTree tree(base);
  const std::string list = list_of_scattered(0);
  EXPECT_EQ(code_thrown_by([&] { tree.add(list.substr(0, list.size() - 1)); }), Code::kCorrupt);
  EXPECT_EQ(tree.add(PageListWriter(1).bytes()).hash, base->root_hash());
  expect_current(tree, tree.add(list));
}

TEST_F(ListedTrees, NoDamagedByteGivesAWrongValue) {
  const std::string list = list_of_scattered(0);
  size_t refused = 0;
  for (size_t bit = 0; bit < 8 * list.size(); bit += 3) {
    std::string damaged = list;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    ListedTree tree(base);
    try {
      const Ref root = tree.add(damaged);
      // A follower compares it with the signed header.
      if (hash_of(root) != store->current()->root_hash()) continue;
      for (int key = 0; key < 5000; key += 499)
        ASSERT_EQ(value_in(tree, root, TestStore::key(key)), fmt::format("{:40}", 0)) << bit;
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, list.size());
}

}  // namespace
}  // namespace tidemark
