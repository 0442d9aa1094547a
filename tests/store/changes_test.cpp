#include "store/changes.h"

#include "store/random_commits.h"
#include "store_fixture.h"
#include "support/page_offset.h"

namespace tidemark {
namespace {

Model within(Model model, const KeyRange& range) {
  std::erase_if(model, [&](const auto& entry) { return !range.contains(entry.first); });
  return model;
}

// Applies every page of the changes, and checks that each keeps to its range and limit.
void catch_up(Model& copy, const Snapshot& snapshot, ChangesQuery query) {
  while (true) {
    const Changes changes = list_changes(snapshot, query, Access::kOnce);
    ASSERT_LE(changes.list.size(), query.limit);
    ASSERT_EQ(has_changes(snapshot, query.since, query.range, Access::kKeep), !changes.list.empty());
    const KeyRange covered{query.range.low, changes.next.value_or(query.range.high)};
    for (const auto& [kind, key, value] : changes.list) {
      ASSERT_TRUE(covered.contains(key));
      if (kind == Change::Kind::kPut) {
        copy[key] = value;
        continue;
      }
      ASSERT_TRUE(value.empty() ? covered.high.empty()
                                : key < value && (covered.high.empty() || value <= covered.high));
      copy.erase(copy.lower_bound(key), value.empty() ? copy.end() : copy.lower_bound(value));
    }
    if (!changes.next) return;
    ASSERT_GT(*changes.next, query.range.low);
    query.range.low = *changes.next;
  }
}

class ChangesSeed : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, ChangesSeed, testing::Range(0, 24));

TEST_P(ChangesSeed, TurnAnyEarlierVersionOfAnyRangeIntoTheCurrentOne) {
  TestStore store(GetParam());
  RandomCommits commits(GetParam(), store->geometry());
  SeededRandom random(GetParam());
  Model model;
  std::vector<std::pair<Version, Model>> earlier{{0, {}}, {1, {}}};
  for (int round = 0; round < 150; ++round) {
    for (size_t left = random.skewed(1, 8); left > 0; --left) store.commit(commits.next(model));
    if (random.chance(0.1)) store->checkpoint();
    const SnapshotPtr now = store->current();
    earlier.emplace_back(now->version(), model);
    for (int i = 0; i < 4; ++i) {
      const auto& [since, then] = earlier[earlier.size() - 1 - random.skewed(0, earlier.size() - 1)];
      KeyRange range{commits.key(), commits.key()};
      if (random.chance(0.9) && range.low > range.high) std::swap(range.low, range.high);
      if (random.chance(0.4)) range.low.clear();
      if (random.chance(0.4)) range.high.clear();
      Model copy = within(then, range);
      catch_up(copy, *now, {since, range, random.skewed(1, 2000), random.skewed(1, 1 << 20)});
      ASSERT_TRUE(copy == within(model, range)) << "from version " << since << " to " << now->version();
    }
    if (earlier.size() > 20) earlier.erase(earlier.begin() + static_cast<ptrdiff_t>(random.between(1, 15)));
  }
}

TEST(Changes, FindTheDeletionOfEachKeyWhereverItLiesInItsLeaf) {
  TestStore store;
  store.fill(400, "value");
  Model copy = contents(*store->current());
  for (int i = 0; i < 400; ++i) {
    const Version since = store->current()->version();
    Commit commit;
    commit.erase(TestStore::key(i * 7 % 400));
    store.commit(commit);
    catch_up(copy, *store->current(), {since});
    ASSERT_EQ(copy, contents(*store->current()));
  }
}

TEST(Changes, CostFollowsTheChangeAndNotTheRangeOrTheAge) {
  TestStore store;
  store.fill(50'000, "value");
  const Version since = store->current()->version();
  for (int i = 0; i < 500; ++i) store.commit(put(TestStore::key(31'415), std::to_string(i)));
  store->checkpoint();
  store.open();
  const uint64_t read_before = store->stats().pages_read;
  const Changes changes = list_changes(*store->current(), {since}, Access::kOnce);
  EXPECT_LE(store->stats().pages_read - read_before, 6);
  EXPECT_LE(changes.list.size(), 3);
  EXPECT_EQ(std::ranges::count(changes.list, "499", &Change::value), 1);
  EXPECT_FALSE(has_changes(*store->current(), since, {"", TestStore::key(31'000)}, Access::kOnce));
  // A run of new keys takes one range between them all.
  EXPECT_EQ(list_changes(*store->current(), {0}, Access::kOnce).list.size(), 50'001);
}

TEST(Changes, ReportDamageForRepair) {
  TestStore store;
  store.fill(400, "value");
  store->checkpoint();
  store.open();
  const SnapshotPtr now = store->current();
  const Ref child = now->pages().load(now->root(), Access::kOnce)->ref(1);
  for (unsigned copy = 0; copy < child.copies(); ++copy)
    store.world.disk.rot("/db/data", byte_of(child, {512}, copy));
  EXPECT_EQ(code_thrown_by([&] { list_changes(*now, {}, Access::kOnce); }), Code::kCorrupt);
  EXPECT_EQ(store->damage().list().size(), 1);
}

}  // namespace
}  // namespace tidemark
