#include "store/disk/read_ahead.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

constexpr uint64_t kSegmentBytes = 1 << 20;

// Goes through that many segments at once. Returns the largest window, and checks that few records lack one.
uint64_t largest_window(uint64_t trails) {
  const auto read_ahead = std::make_unique<ReadAhead>(FileLayout(Geometry{}), 0);
  uint64_t largest = 0;
  uint64_t alone = 0;
  for (uint64_t offset = 0; offset + 4000 < kSegmentBytes; offset += 4000) {
    for (Segment segment = 1; segment <= trails; ++segment) {
      const auto window = read_ahead->note({segment * kSegmentBytes + offset, 1000});
      alone += window ? 0 : 1;
      if (window) largest = std::max(largest, window->size);
    }
  }
  EXPECT_LE(alone, 3 * trails);
  return largest;
}

TEST(ReadAhead, AFewTrailsGetLargeWindows) { EXPECT_GE(largest_window(8), 128 << 10); }

TEST(ReadAhead, HundredsOfTrailsKeepTheirsSmall) { EXPECT_LE(largest_window(400), 36 << 10); }

TEST(ReadAhead, TakesMoreAroundAParentThanALeafUntilTheCacheHasFilled) {
  ReadAhead ahead(FileLayout{Geometry()}, 1 << 20);
  const Extent record{300'000, 3000};
  EXPECT_EQ(ahead.widen(record).size, 32 << 10);
  const Extent wide = ahead.widen(record, /*has_pointers=*/true);
  EXPECT_EQ(wide.offset, 256 << 10);
  EXPECT_EQ(wide.size, 64 << 10);
  ahead.use_room(1 << 20);
  EXPECT_EQ(ahead.widen(record, /*has_pointers=*/true).size, record.size);
}

}  // namespace
}  // namespace tidemark
