#include "store/tree/tree_change.h"
#include "store_fixture.h"

namespace tidemark {
namespace {

constexpr int kKeys = 60'000;

class WideRange : public testing::Test {
 protected:
  WideRange() {
    for (int key = 0; key < kKeys;) {
      Commit some;
      for (int i = 0; i < 1000; ++i) some.put(TestStore::key(key++), store.world.random.bytes(60));
      store.commit(some);
    }
    store->checkpoint();
    purge.erase_range(TestStore::key(10), TestStore::key(kKeys - 10));
  }

  TestStore store;
  Commit purge;
};

TEST_F(WideRange, IsListedInFarLessThanAWordForEachPage) {
  const SnapshotPtr snapshot = store->current();
  TreeChange change(snapshot->pages(), UINT32_MAX);
  change.drop_tree(snapshot->root());
  ASSERT_GT(change.dropped_count(), 10'000);
  EXPECT_LT(change.dropped().singles.size() + change.dropped().subtrees.size(), 100);

  std::set<uint64_t> places;
  for (DroppedWalk walk(snapshot->pages(), change.dropped()); !walk.done();) {
    for (const uint64_t where : walk.next(100)) EXPECT_TRUE(places.insert(where).second);
  }
  EXPECT_EQ(places.size(), change.dropped_count());
}

TEST_F(WideRange, IsAccountedForAtEachStepOfItsCheckpointAndAfterACrash) {
  const uint64_t before = store->stats().used_bytes;
  store.commit(purge);
  store.expect_sound();
  store.crash();
  store.world.scheduler.run_for(std::chrono::minutes(1));
  for (int step = 0; store->upkeep().maintain(); ++step) {
    if (step % 8 == 0) store.expect_sound();
  }
  EXPECT_LT(store->stats().used_bytes, before / 100);
  store.expect_sound();
}

}  // namespace
}  // namespace tidemark
