#include "base/hash.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

TEST(Checksums, MatchThePublishedValues) {
  EXPECT_EQ(crc32c("123456789"), 0xe3069283);
  EXPECT_EQ(crc32c("6789", crc32c("12345")), 0xe3069283);
  EXPECT_EQ(to_hex(bytes_of(sha256({"a", "bc"}))),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST(Hash, Crc64IsTheOneOfXzAndCanBeContinued) {
  EXPECT_EQ(crc64("123456789"), 0x995DC9BBDF1939FA);
  EXPECT_EQ(crc64("6789", crc64("12345")), crc64("123456789"));
}

}  // namespace
}  // namespace tidemark
