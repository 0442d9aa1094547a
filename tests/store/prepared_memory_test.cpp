#include "store/prepared_memory.h"

#include "store/store_fixture.h"

namespace tidemark {
namespace {

TEST(PreparedMemory, IsNoneOnceTheCacheIsFull) {
  constexpr int kKeys = 4000;
  TestStore store(1, Geometry());
  store.fill(kKeys, std::string(500, 'v'));
  store->checkpoint();
  store.open();
  const uint64_t cache = store.options.cache_bytes;
  EXPECT_GT(memory_to_prepare(store->stats(), cache), cache / 4);

  for (int i = 0; i < kKeys; ++i) {
    ASSERT_TRUE(store->current()->get(TestStore::key(i)));
    ASSERT_LE(memory_to_prepare(store->stats(), cache) + store->stats().cached_bytes, cache);
  }
  // What its pages and records seem to leave is taken by its tables.
  ASSERT_LT(store->stats().cached_bytes + store->stats().unsaved_bytes, cache);
  EXPECT_EQ(memory_to_prepare(store->stats(), cache), 0);
}

}  // namespace
}  // namespace tidemark
