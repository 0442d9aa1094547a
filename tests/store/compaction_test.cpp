// Store::compact(): what it keeps, what it erases, and what a crash or a full disk leaves.
#include "store/store_fixture.h"

namespace tidemark {
namespace {

constexpr std::string_view kSecret = "Ahab Whaling";

// It has deleted text in its dictionaries, its free space and its log.
class UsedStore : public TestStore {
 public:
  UsedStore(int keys, Geometry geometry) : TestStore(1, geometry) {
    const auto noise = [](int number) { return std::string(bytes_of(sha256({bytes_of(number)}))); };
    std::string scan(kSecret);
    for (int i = 0; i < 100; ++i) scan += noise(i);
    Commit all;
    all.put(key(keys - 1) + "/scan", scan);
    for (int i = 0; i < keys; ++i) {
      all.put(key(i), fmt::format("{} to {} at {}", noise(i % 41), kSecret, noise(i % 37)));
      if (i % 4 == 0) all.put("stays" + key(i), fmt::format("a container of barrel staves, number {}", i));
    }
    all.put("large", std::string(20'000, 'x'));
    commit(all);
    (*this)->checkpoint();
    last_.put(key(0), kSecret);
    last_.erase_range(key(0), key(keys));
    last_.set_id("last");
    last_.set_since(1);
    version_ = commit(last_).version;
    root_ = (*this)->current()->root_hash();
  }

  void compact() { Store::compact(release()); }

  std::vector<Path> files_with_secret() {
    std::vector<Path> files = world.disk.files();
    std::erase_if(files, [&](const Path& file) { return !read_file(world.disk, file).contains(kSecret); });
    return files;
  }

  void expect_unchanged() {
    EXPECT_EQ((*this)->current()->version(), version_);
    EXPECT_EQ((*this)->current()->root_hash(), root_);
    EXPECT_EQ(commit(last_).version, version_);
    expect_sound();
  }

 private:
  Commit last_;
  Version version_ = 0;
  Digest root_{};
};

TEST(Compaction, KeepsTheVersionAndTheIdsAndNoDeletedText) {
  for (const bool holes : {true, false}) {
    UsedStore store(20'000, {4096});
    store.world.disk.set_makes_holes(holes);
    ASSERT_THAT(store.files_with_secret(), testing::IsSupersetOf({"/db/data", "/db/header.0"}));
    const uint64_t log_end = store->log_end();
    const uint64_t file_bytes = store->stats().file_bytes;
    store.compact();
    store.crash();
    EXPECT_THAT(store.files_with_secret(), testing::IsEmpty());
    EXPECT_EQ(store->log_end(), log_end);
    EXPECT_LT(store->stats().file_bytes, file_bytes + (1 << 20));
    store.expect_unchanged();
    store.fill(100, "later");
    store.crash();
    EXPECT_EQ(store->current()->get(TestStore::key(5)), "later");
  }
}

TEST(Compaction, LosesNothingWhereverItIsStoppedAndCanBeRunAgain) {
  for (const DiskFault fault : {DiskFault::kHalt, DiskFault::kError, DiskFault::kFull}) {
    for (uint64_t changes = 0, made = 1; changes < made; ++changes) {
      SCOPED_TRACE(changes);
      UsedStore store(200, {512});
      const uint64_t before = store.world.disk.changes();
      store.world.disk.fault_after(changes, fault);
      code_thrown_by([&] { store.compact(); });
      made = store.world.disk.changes() - before + 1;
      if (changes + 1 >= made) break;
      store.crash();
      store.expect_unchanged();
      store.compact();
      ASSERT_THAT(store.files_with_secret(), testing::IsEmpty());
    }
  }
}

TEST(Compaction, GivesTheRoomBackIfTheCopyDoesNotFit) {
  UsedStore store(2000, {512});
  store.compact();
  store.open();
  const uint64_t used = store.world.disk.bytes_in_use();
  store.world.disk.set_capacity(used + used / 2);
  EXPECT_EQ(code_thrown_by([&] { store.compact(); }), Code::kNoSpace);
  EXPECT_LE(store.world.disk.bytes_in_use(), used);
  store.crash();
  store.expect_unchanged();
}

}  // namespace
}  // namespace tidemark
