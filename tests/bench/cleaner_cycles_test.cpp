#include "bench/cleaner_cycles.h"

#include <gtest/gtest.h>

#include <cmath>

namespace tidemark::bench {
namespace {

// One sample a second. In a second that is marked '#' the cleaner moves a page.
CleanerCycles cycles_in(std::string_view seconds, double seconds_per_checkpoint = 1) {
  std::vector<StatusSample> samples(1);
  for (const char second : seconds) {
    const double time = samples.back().time + 1;
    samples.push_back({.time = time,
                       .checkpoints = std::floor(time / seconds_per_checkpoint),
                       .pages_moved = samples.back().pages_moved + (second == '#' ? 1 : 0)});
  }
  return find_cleaner_cycles(samples);
}

TEST(CleanerCycles, TheyRunFromTheStartOfAPassToThatOfTheLast) {
  const CleanerCycles cycles = cycles_in("......###.......##.#......#..");
  EXPECT_EQ(cycles.count, 2U);
  EXPECT_EQ(cycles.from, 6);
  EXPECT_EQ(cycles.to, 26);
}

TEST(CleanerCycles, APassThatWasUnderWayBeginsNone) {
  EXPECT_EQ(cycles_in("..###.......###.......").count, 0U);
  EXPECT_EQ(cycles_in("..###.......###.......").pages_moved, 6);
}

TEST(CleanerCycles, AWaitForARareCheckpointEndsNoPass) {
  EXPECT_EQ(cycles_in("....................#.........#.........#", 10).count, 0U);
}

}  // namespace
}  // namespace tidemark::bench
