#include "server/ranges_in_order.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

namespace tidemark::server {
namespace {

struct Item {
  KeyRange range;
};
using Ranges = RangesInOrder<Item>;

std::string key(uint64_t number) { return fmt::format("{:05}", number); }

// Narrow, wide, without a start or an end, and many that are the same.
KeyRange draw_range(std::mt19937_64& random, uint64_t keys) {
  const uint64_t low = random() % keys;
  const uint64_t shape = random() % 50;
  return {shape == 0 ? "" : key(low), shape == 1 ? "" : key(low + 1 + random() % (shape < 5 ? keys : 3))};
}

TEST(RangesInOrder, SelectsWhatAPlainSearchDoesAndAsksInOrder) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    std::mt19937_64 random(seed);
    const uint64_t keys = seed % 2 == 0 ? 20 : 5000;
    Ranges ranges;
    std::vector<Ranges::Pointer> all;
    // It grows and drains twice.
    for (int step = 0; step < 4000; ++step) {
      if (all.empty() || random() % 10 < (step / 1000 % 2 == 0 ? 8U : 1U)) {
        ranges.insert(all.emplace_back(std::make_shared<Item>(draw_range(random, keys))));
      } else {
        std::swap(all[random() % all.size()], all.back());
        ranges.erase(all.back());
        all.pop_back();
      }
      ASSERT_EQ(ranges.empty(), all.empty());

      const std::string changed = key(random() % keys);
      std::string asked;
      const auto found = ranges.select([&](const KeyRange& range) {
        EXPECT_LE(std::exchange(asked, range.low), range.low);
        return range.contains(changed);
      });
      std::multiset<Ranges::Pointer> expected;
      for (const auto& item : all) {
        if (item->range.contains(changed)) expected.insert(item);
      }
      ASSERT_EQ(std::multiset(found.begin(), found.end()), expected) << seed << " " << step;
    }
  }
}

TEST(RangesInOrder, PassesOverMostRangesAlsoOnceAWideOneHasGone) {
  constexpr uint64_t kCount = 8000;
  Ranges ranges;
  std::vector<Ranges::Pointer> wide;
  for (uint64_t number = 0; number < kCount; ++number) {
    ranges.insert(std::make_shared<Item>(KeyRange{key(number), key(number + 1)}));
    if (number % 20 == 0) ranges.insert(wide.emplace_back(std::make_shared<Item>(KeyRange{key(number), ""})));
  }
  for (const auto& item : wide) ranges.erase(item);
  size_t asked = 0;
  const auto found = ranges.select([&](const KeyRange& range) {
    ++asked;
    return range.contains(key(kCount - 7));
  });
  EXPECT_EQ(found.size(), 1);
  EXPECT_LT(asked, kCount / 20);
}

}  // namespace
}  // namespace tidemark::server
