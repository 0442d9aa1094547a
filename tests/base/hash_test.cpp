#include "base/hash.h"

#include <gtest/gtest.h>

#include <random>

#include "base/hash_lanes.h"

namespace tidemark {
namespace {

TEST(Checksums, MatchThePublishedValues) {
  EXPECT_EQ(crc32c("123456789"), 0xe3069283);
  EXPECT_EQ(crc32c("6789", crc32c("12345")), 0xe3069283);
  EXPECT_EQ(to_hex(bytes_of(sha256({"a", "bc"}))),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST(Hash, ManyAtOnceGiveWhatEachGivesAlone) {
  std::mt19937_64 random(1);
  std::string bytes(20'000, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  // Every size around the ends of the first blocks, beside others of any size.
  for (size_t size = 0; size < 600; ++size) {
    std::vector<Bytes> messages(size % 2 == 0 ? kHashLanes : 1 + random() % kHashLanes);
    for (Bytes& message : messages) message = Bytes(bytes).substr(random() % 100, random() % 17'000);
    messages[random() % messages.size()] = Bytes(bytes).substr(7, size / 2);
    const auto digests = sha256_each(messages);
    for (size_t i = 0; i < messages.size(); ++i) ASSERT_EQ(digests[i], sha256({messages[i]})) << size;
  }
}

TEST(Hash, Crc64IsTheOneOfXzAndCanBeContinued) {
  EXPECT_EQ(crc64("123456789"), 0x995DC9BBDF1939FA);
  EXPECT_EQ(crc64("6789", crc64("12345")), crc64("123456789"));
}

}  // namespace
}  // namespace tidemark
