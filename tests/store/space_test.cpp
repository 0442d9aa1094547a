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

TEST(Space, AnOldReaderCostsOneCopyAndAPurgeGivesTheDiskBack) {
  TestStore store(1, Geometry{});
  store.fill(20'000, std::string(100, 'a'));
  store->checkpoint();
  const uint64_t one_copy = store->stats().used_bytes;
  SnapshotPtr reader = store->current();
  for (char letter = 'b'; letter < 'm'; ++letter) {
    store.fill(20'000, std::string(100, letter));
    store->checkpoint();
  }
  // The reader's, the durable header's, and the one being written.
  EXPECT_LT(store->stats().file_bytes, 3.1 * one_copy);
  EXPECT_EQ(reader->get(TestStore::key(5)), std::string(100, 'a'));
  reader.reset();

  Commit purge;
  purge.erase_range(TestStore::key(100), "");
  store.commit(purge);
  store.commit(put("a", "1"));
  store->checkpoint();
  store->maintain();
  EXPECT_LT(store.world.disk.bytes_in_use(), one_copy / 10);
  store.expect_sound();
}

}  // namespace
}  // namespace tidemark
