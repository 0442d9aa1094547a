// A checkpoint writes a page whole sooner than wait for its earlier record. But on Linux a read that does not
// wait still starts the device, and thousands of those once held up every other read for seconds.
#include "store/churn.h"
#include "support/forwarding_disk.h"

namespace tidemark {
namespace {

// Of its data file, the system has either all in memory or nothing.
class ColdDisk final : public ForwardingDisk {
 public:
  using ForwardingDisk::ForwardingDisk;

  std::unique_ptr<File> open(const Path& path, Open mode) override {
    std::unique_ptr<File> file = ForwardingDisk::open(path, mode);
    if (path != "/db/data") return file;
    return std::make_unique<Data>(std::move(file), *this);
  }

  bool cold = false;
  size_t device_reads = 0;

 private:
  class Data final : public ForwardingFile {
   public:
    Data(std::unique_ptr<File> file, ColdDisk& disk) : ForwardingFile(std::move(file)), disk_(disk) {}

    size_t read(uint64_t offset, std::span<char> into) override {
      prefetch(offset, into.size());
      return ForwardingFile::read(offset, into);
    }
    bool read_if_in_memory(uint64_t offset, std::span<char> into) override {
      return read(offset, into) == into.size() && !disk_.cold;
    }
    bool may_be_in_memory(uint64_t /*offset*/, uint64_t /*size*/) override { return !disk_.cold; }
    void prefetch(uint64_t /*offset*/, uint64_t /*size*/) override {
      disk_.device_reads += disk_.cold ? 1 : 0;
    }

   private:
    ColdDisk& disk_;
  };
};

TEST(ColdCheckpoint, StartsNoReadOfARecordThatItCanDoWithout) {
  constexpr int kKeys = 600;
  for (const bool cold : {false, true}) {
    SCOPED_TRACE(cold ? "cold" : "warm");
    ChurnedStore made(1, kKeys);
    made.release().reset();
    ColdDisk disk(made.world.disk);
    {
      Store store({disk, made.world.clock, made.world.random}, "/db", made.options);
      Commit commit;
      for (int i = 0; i < kKeys; i += 100) {
        std::string& value = made.model.at(TestStore::key(i));
        value.front() ^= 1;
        commit.put(TestStore::key(i), value);
      }
      ASSERT_FALSE(store.commit({&commit, 1}).front().error);
      disk.cold = cold;
      store.checkpoint();
      EXPECT_EQ(disk.device_reads, 0);
    }
    made.crash();
    EXPECT_EQ(page_of(*made->current(), TestStore::key(100)).patch(), !cold);
    made.expect_whole();
  }
}

// Commits wait for its end, and it once took a read for each patched leaf that the cleaner had moved.
TEST(ColdCheckpoint, DropsWhatTheCleanerHasMovedWithoutReadingItAgain) {
  constexpr int kKeys = 40'000;
  ChurnedStore made(1, kKeys);
  for (int round = 0; round < 12; ++round) {
    Commit commit;
    for (int i = 0; i < kKeys / 10; ++i) {
      const std::string key = TestStore::key(static_cast<int>(made.world.random.below(kKeys)));
      std::string& value = made.model.at(key);
      value.front() = static_cast<char>(made.world.random.bits());
      commit.put(key, value);
    }
    made.commit(commit);
    made->checkpoint();
  }
  made.release().reset();
  ColdDisk disk(made.world.disk);
  {
    Store store({disk, made.world.clock, made.world.random}, "/db", made.options);
    while (store.stats().pages_moved < 200) ASSERT_TRUE(store.upkeep().maintain());
    ASSERT_EQ(store.stats().checkpoints, 0);
    // This drives the moved leaves' old patches out of the cache.
    for (int i = kKeys / 2; i < kKeys; ++i) ASSERT_TRUE(store.current()->get(TestStore::key(i)));
    disk.cold = true;
    store.checkpoint();
    EXPECT_LT(disk.device_reads, store.stats().pages_moved / 2);
  }
  made.crash();
  made.expect_whole();
}

}  // namespace
}  // namespace tidemark
