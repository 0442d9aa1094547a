#include "transfer/floors.h"

#include <gtest/gtest.h>

#include <random>

#include "store/damage_finder.h"
#include "transfer/slice_ranges.h"

namespace tidemark {
namespace {

TEST(Floors, LaterRangesOverrideEarlierOnes) {
  Floors floors(10);
  floors.set({"", "m"}, 20);
  floors.set({"f", "p"}, 0);
  EXPECT_EQ(floors.at("e"), 20U);
  EXPECT_EQ(floors.at("f"), 0U);
  EXPECT_EQ(floors.at("p"), 10U);
  EXPECT_EQ(floors.lowest("a", "f"), 20U);
  EXPECT_EQ(floors.lowest("a", "g"), 0U);
  EXPECT_EQ(floors.lowest("p", ""), 10U);
  floors.set({"", "p"}, 10);
  EXPECT_EQ(floors, Floors(10));
}

TEST(Floors, SurviveEncodingAndRefuseDisorder) {
  Floors floors(7);
  floors.set({"b", "c"}, 0);
  std::string bytes;
  floors.encode(bytes);
  ByteReader reader(bytes);
  EXPECT_EQ(Floors::decode(reader), floors);

  bytes[bytes.find('c')] = 'a';
  ByteReader disordered(bytes);
  EXPECT_THROW(Floors::decode(disordered), Error);
}

Floors decoded(const Floors& floors) {
  std::string bytes;
  floors.encode(bytes);
  ByteReader reader(bytes);
  return Floors::decode(reader);
}

TEST(Floors, AgreeWithAFloorForEachKey) {
  std::mt19937 random(1);
  const auto bound = [](size_t i) { return i % 20 == 0 ? "" : std::string(1, static_cast<char>('a' + i)); };
  Floors floors(1);
  std::vector<Version> model(20, 1);
  for (int round = 0; round < 2000; ++round) {
    const Version floor = random() % 3;
    std::vector<KeyRange> ranges;
    for (size_t low = random() % 8, high = 0; (high = low + 1 + random() % 4) <= 20;
         low = high + random() % 8) {
      ranges.push_back({bound(low), bound(high)});
      for (size_t i = low; i < high; ++i) model[i] = floor;
    }
    floors.set_all(ranges, floor);
    for (size_t i = 0; i < 20; ++i) ASSERT_EQ(floors.at(bound(i)), model[i]);
    ASSERT_EQ(decoded(floors), floors);
  }
}

TEST(Floors, HaveABoundOnTheirNumberAndTheirKeys) {
  const auto with_holes = [](size_t count) {
    std::vector<KeyRange> holes(count);
    for (size_t i = 0; i < count; ++i) holes[i] = {fmt::format("{:06}a", i), fmt::format("{:06}b", i)};
    Floors floors(7);
    floors.set_all(holes, 0);
    return floors;
  };
  EXPECT_NO_THROW(decoded(with_holes(DamageFinder::kMostDamage + 2 * kMaxSliceRanges)));
  EXPECT_THROW(decoded(with_holes(Floors::kMostSpans / 2)), Error);
  Floors floors(7);
  floors.set({std::string(2 * kMaxKeyBytes, 'k'), ""}, 0);
  EXPECT_THROW(decoded(floors), Error);
}

}  // namespace
}  // namespace tidemark
