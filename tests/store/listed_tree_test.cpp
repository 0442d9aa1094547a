#include "store/tree/listed_tree.h"

#include "store_fixture.h"
#include "support/step_list.h"

namespace tidemark {
namespace {

void expect_same_tree(const PageSource& real, const Ref& wanted, const ListedTree& tree, const Ref& ref,
                      size_t& leaves) {
  ASSERT_EQ(hash_of(ref), hash_of(wanted));
  ASSERT_EQ(ref.birth, wanted.birth);
  if (ref.where == wanted.where) return;
  const PageHandle expected = real.load(wanted, Access::kOnce);
  const PageHandle page = tree.load(ref, Access::kOnce);
  ASSERT_EQ(page->hash(), expected->hash());
  if (page->is_leaf()) return static_cast<void>(++leaves);
  for (size_t i = 0; i < page->count(); ++i)
    ASSERT_NO_FATAL_FAILURE(expect_same_tree(real, expected->ref(i), tree, page->ref(i), leaves));
}

Ref add(ListedTree& tree, Bytes list) {
  tree.add(list);
  return tree.root();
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
    size_t leaves = 0;
    expect_same_tree(store->current()->pages(), store->current()->root(), tree, root, leaves);
    EXPECT_GT(leaves, 0);
  }
  static std::string value_in(const ListedTree& tree, const Ref& root, Bytes key) {
    const PageHandle leaf = find_leaf(tree, root, key).page;
    const size_t index = leaf->lower_bound(key);
    return leaf->holds(index, key) ? std::string(leaf->cell(index).value) : "absent";
  }

  TestStore store;
  SnapshotPtr base;
};

TEST_F(ListedTrees, ListsReadNoPageAndAKeyReadsOnlyItsPath) {
  TestStore cold;
  cold.fill(5000, "first");
  cold->checkpoint();
  cold.crash();
  const uint64_t before = cold->stats().pages_read;
  ListedTree tree(cold->current()->pages(), cold->current()->root());
  Ref root;
  for (int round = 0; round < 20; ++round) root = add(tree, list_of_scattered(round));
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
  ListedTree tree(other->current()->pages(), other->current()->root());
  ASSERT_NE(other->current()->root().where, base->root().where);
  const Ref root = add(tree, list_of_scattered(0));
  EXPECT_EQ(value_in(tree, root, TestStore::key(499)), fmt::format("{:40}", 0));
  EXPECT_EQ(value_in(tree, root, TestStore::key(500)), "first");
}

TEST_F(ListedTrees, AKeyOfEveryStepHasItsValueInEach) {
  ListedTree tree(base->pages(), base->root());
  std::vector<Ref> roots;
  for (int step = 0; step < 300; ++step)
    roots.push_back(add(tree, list_of(put(TestStore::key(7), std::to_string(step)))));
  for (int step = 0; step < 300; ++step)
    EXPECT_EQ(value_in(tree, roots[step], TestStore::key(7)), std::to_string(step));
}

TEST_F(ListedTrees, ATreeLosesItsLevelsAndGrowsThemAgain) {
  ListedTree tree(base->pages(), base->root());
  Commit erase;
  erase.erase_range(TestStore::key(3), "");
  const Ref small = add(tree, list_of(erase));
  EXPECT_TRUE(tree.load(small, Access::kOnce)->is_leaf());
  Commit grow;
  for (int key = 3; key < 9000; ++key) grow.put(TestStore::key(key), "second");
  expect_current(tree, add(tree, list_of(grow)));
  EXPECT_EQ(value_in(tree, small, TestStore::key(100)), "absent");
}

TEST_F(ListedTrees, AMissingListGivesNoOlderValue) {
  ListedTree tree(base->pages(), base->root());
  list_of(put(TestStore::key(7), "second"));
  const Ref root = add(tree, list_of(put(TestStore::key(4000), "third")));
  EXPECT_EQ(code_thrown_by([&] { value_in(tree, root, TestStore::key(7)); }), Code::kCorrupt);
}

TEST_F(ListedTrees, ACutListChangesNothing) {
  ListedTree tree(base->pages(), base->root());
  const std::string list = list_of_scattered(0);
  EXPECT_EQ(code_thrown_by([&] { add(tree, list.substr(0, list.size() - 1)); }), Code::kCorrupt);
  EXPECT_EQ(tree.root().hash, base->root_hash());
  expect_current(tree, add(tree, list));
}

TEST_F(ListedTrees, NoDamagedByteGivesAWrongValue) {
  const std::string list = list_of_scattered(0);
  size_t refused = 0;
  for (size_t bit = 0; bit < 8 * list.size(); bit += 3) {
    std::string damaged = list;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    ListedTree tree(base->pages(), base->root());
    try {
      const Ref root = add(tree, damaged);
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
