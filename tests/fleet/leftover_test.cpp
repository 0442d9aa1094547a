#include "fleet/leftover.h"

#include <gtest/gtest.h>

#include <random>

#include "base/hash.h"

namespace tidemark {
namespace {

std::string noise(size_t size, unsigned seed) {
  std::mt19937 random(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

const std::string kValue = noise(300'000, 1);
const std::string kLeftover = noise(5000, 2) + kValue.substr(0, 200'000);

TEST(Leftover, IsFoundBehindOtherBytes) {
  const std::string chunk = noise(70'000, 3) + kValue;
  const auto run = LeftoverPrint::of(kLeftover).find_in(chunk);
  ASSERT_TRUE(run);
  EXPECT_EQ(run->end, 270'000U);
  EXPECT_GT(run->end - run->begin, 180'000U);
  EXPECT_TRUE(kLeftover.ends_with(chunk.substr(run->begin, run->end - run->begin)));
}

TEST(Leftover, CountsOnlyAfterTheLastDifference) {
  std::string chunk = kValue;
  chunk[100'000] ^= 1;
  const auto run = LeftoverPrint::of(kLeftover).find_in(chunk);
  ASSERT_TRUE(run);
  EXPECT_GT(run->begin, 100'000U);
  chunk[199'000] ^= 1;
  EXPECT_FALSE(LeftoverPrint::of(kLeftover).find_in(chunk));
}

TEST(Leftover, SeesTheChangeOfARecordThatEndsWithItsOwnCrc) {
  const auto with_record = [](std::string record) {
    put_fixed(record, crc32c(record));
    return std::string(kValue).replace(100'000, record.size(), record);
  };
  const auto run = LeftoverPrint::of(with_record("old").substr(0, 200'000)).find_in(with_record("new"));
  ASSERT_TRUE(run);
  EXPECT_GT(run->begin, 100'000U);
}

TEST(Leftover, NeverEndsAChunk) { EXPECT_FALSE(LeftoverPrint::of(kLeftover).find_in(kLeftover)); }

TEST(Leftover, APrintMustFitItsSize) {
  LeftoverPrint print = LeftoverPrint::of(kLeftover);
  EXPECT_TRUE(print.well_formed());
  print.checksums.pop_back();
  EXPECT_FALSE(print.well_formed());
}

}  // namespace
}  // namespace tidemark
