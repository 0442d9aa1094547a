#include "group/throttle.h"

#include <gtest/gtest.h>

namespace tidemark::group {
namespace {

using namespace std::chrono_literals;

// The share of two minutes for which commits were taken.
double share_taken(double offered, unsigned divisor) {
  constexpr int kTicks = 4800;
  constexpr double kBytesInATick = 1000;
  Throttle throttle(750ms);
  Throttle::Reading reading{.divisor = divisor};
  double queue = 0;
  for (int tick = 0; tick < kTicks; ++tick, reading.now += 25ms) {
    queue += offered * kBytesInATick;
    const double taken = throttle.holds(reading) ? 0 : std::min(queue, kBytesInATick);
    reading.logged_bytes += static_cast<uint64_t>(taken);
    queue -= taken;
    reading.queued = queue > kBytesInATick;
  }
  return static_cast<double>(reading.logged_bytes) / (kTicks * kBytesInATick);
}

TEST(Throttle, SlowsOnlyASaturatingLoadAndOnlyWhileAMemberIsBehind) {
  EXPECT_DOUBLE_EQ(share_taken(2, 1), 1);
  EXPECT_DOUBLE_EQ(share_taken(0.9, 8), 0.9);
  EXPECT_NEAR(share_taken(2, 2), 0.6, 0.03);
  EXPECT_NEAR(share_taken(2, 8), 0.18, 0.03);
}

}  // namespace
}  // namespace tidemark::group
