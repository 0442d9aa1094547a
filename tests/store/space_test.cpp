#include "store_fixture.h"

namespace tidemark {
namespace {

TEST(Space, AFullDiskRefusesCommitsUntilThereIsRoom) {
  TestStore store;
  store.fill(500, "old");
  store.world.disk.set_capacity(store.world.disk.bytes_in_use());
  EXPECT_EQ(code_thrown_by([&] { store->checkpoint(); }), Code::kNoSpace);
  EXPECT_EQ(code_thrown_by([&] { store.fill(5000, "new"); }), Code::kNoSpace);
  EXPECT_TRUE(store->stats().out_of_space);
  EXPECT_EQ(store->sync()->get(TestStore::key(1)), "old");
  store.world.disk.set_capacity(uint64_t{1} << 30);
  store.commit(put("a", "1"));
  store->checkpoint();
  EXPECT_FALSE(store->stats().out_of_space);
  store.crash();
  EXPECT_EQ(contents(*store->current()).size(), 501);
  store.expect_sound();
}

TEST(Space, ALargeCacheDoesNotSwellTheFile) {
  const auto file_after_overwrites = [](uint64_t checkpoint_record_bytes) {
    constexpr int kKeys = 20'000;
    TestStore store;
    store.options.cache_bytes = 256 << 20;
    store.options.checkpoint_record_bytes = checkpoint_record_bytes;
    store.open();
    for (int first = 0; first < 2 * kKeys; first += 100) {
      Commit some;
      for (int i = first; i < first + 100; ++i)
        some.put(TestStore::key(i % kKeys), store.world.random.bytes(200));
      store.commit(some);
      if (first + 100 == kKeys) store->checkpoint();
      while (store->upkeep().maintain()) {
      }
    }
    store->checkpoint();
    return store->stats().file_bytes;
  };
  EXPECT_LT(file_after_overwrites(0), file_after_overwrites(UINT64_MAX) * 3 / 4);
}

TEST(Space, AnOldReaderCostsOneCopyAndAPurgeGivesTheDiskBack) {
  TestStore store;
  const auto fill_with_noise = [&] {
    Commit all;
    for (int i = 0; i < 20'000; ++i) all.put(TestStore::key(i), store.world.random.bytes(100));
    store.commit(all);
    store->checkpoint();
  };
  fill_with_noise();
  const uint64_t one_copy = store->stats().file_bytes;
  SnapshotPtr reader = store->current();
  const std::optional<std::string> read = reader->get(TestStore::key(5));
  for (int round = 0; round < 11; ++round) fill_with_noise();
  // The reader's, the durable header's, and the one being written.
  EXPECT_LT(store->stats().file_bytes, 3.1 * one_copy);
  EXPECT_EQ(reader->get(TestStore::key(5), Access::kFromDisk), read);
  reader.reset();

  Commit purge;
  purge.erase_range(TestStore::key(100), "");
  store.commit(purge);
  store.commit(put("a", "1"));
  store->checkpoint();
  for (int call = 0; call < 100; ++call) store->upkeep().maintain();
  EXPECT_LT(store.world.disk.bytes_in_use(), one_copy / 10);
  store.expect_sound();
}

}  // namespace
}  // namespace tidemark
