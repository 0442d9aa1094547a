#include "replica/primary/seal_pace.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

TEST(SealPace, ALightLoadIsNotDelayed) {
  EXPECT_EQ(seal_interval_after({}, 0, 40ms), 40ms);
  EXPECT_EQ(seal_interval_after({}, 300, 40ms), 40ms);
  EXPECT_EQ(seal_interval_after({}, 5, std::chrono::years(200)), 40ms);
}

TEST(SealPace, StepsGrowWithTheLoadUpToALimit) {
  EXPECT_EQ(seal_interval_after({}, 700, 40ms), 70ms);
  EXPECT_EQ(seal_interval_after({}, 2500, 120ms), 120ms);
}

TEST(SealPace, NoStepIsStretchedBeyondWhatASmallFollowerLogs) {
  for (const uint64_t pages_per_ms : {50, 100, 200}) {
    const Duration interval = seal_interval_after({}, 120 * pages_per_ms, 120ms);
    EXPECT_LE(static_cast<uint64_t>(interval / 1ms) * pages_per_ms, 8192U) << pages_per_ms;
  }
}

TEST(SealPace, AFixedIntervalHoldsAtAnyLoad) {
  EXPECT_EQ(seal_interval_after({.seal_interval = 10ms, .seal_stretch = {}}, 2500, 120ms), 10ms);
}

}  // namespace
}  // namespace tidemark
