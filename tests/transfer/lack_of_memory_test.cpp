// zstd reports a lack of memory much as it does damage. The linker puts these in place of its functions.
#include <gtest/gtest.h>
#include <zstd.h>
#include <zstd_errors.h>

#include "transfer/chunk.h"
#include "transfer/fixture.h"

namespace {
thread_local bool lacks_memory = false;
}

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names
extern "C" {
size_t __real_ZSTD_decompress(void*, size_t, const void*, size_t);
size_t __wrap_ZSTD_decompress(void* out, size_t room, const void* frame, size_t size) {
  return lacks_memory ? -size_t{ZSTD_error_memory_allocation}
                      : __real_ZSTD_decompress(out, room, frame, size);
}
ZSTD_DDict* __real_ZSTD_createDDict(const void*, size_t);
ZSTD_DDict* __wrap_ZSTD_createDDict(const void* bytes, size_t size) {
  return lacks_memory ? nullptr : __real_ZSTD_createDDict(bytes, size);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace tidemark {
namespace {

class LackOfMemory : public testing::Test {
 protected:
  LackOfMemory() {
    Commit all;
    for (int i = 0; i < 30'000; ++i)
      all.put(fmt::format("key{:06}", i),
              fmt::format("a booking for berth {} in the port of {}", i * 7919, i % 97));
    newest_ = store_.commit(all);
  }
  ~LackOfMemory() override { lacks_memory = false; }

  TestStore store_{{4096}};
  SnapshotPtr newest_;
};

TEST_F(LackOfMemory, IsNotTakenForAMalformedChunk) {
  const std::string raw = drain(Encoder(newest_, Floors(0))).front();
  const std::string packed = pack(raw);
  lacks_memory = true;
  EXPECT_THROW(static_cast<void>(unpack(packed)), std::bad_alloc);
  lacks_memory = false;
  EXPECT_TRUE(unpack(packed) == raw);
}

TEST_F(LackOfMemory, IsNotTakenForADamagedDictionary) {
  const Digest root = std::exchange(newest_, nullptr)->root_hash();
  store_->checkpoint();
  lacks_memory = true;
  EXPECT_THROW(store_.crash_and_reopen(), std::bad_alloc);
  lacks_memory = false;
  store_.crash_and_reopen();
  EXPECT_EQ(store_->current()->root_hash(), root);
  EXPECT_TRUE(store_->verify().problems.empty());
}

}  // namespace
}  // namespace tidemark
