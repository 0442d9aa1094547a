#include "group/throttle.h"

#include <gtest/gtest.h>

#include "group/apply_pace.h"

namespace tidemark::group {
namespace {

using namespace std::chrono_literals;

// The share of two minutes for which commits were taken. The member applies `applied` of the most that they
// could be.
double share_taken(double offered, unsigned divisor, double applied = 0) {
  constexpr int kTicks = 4800;
  constexpr double kBytesInATick = 1000;
  Throttle throttle(750ms, 25ms);
  Throttle::Reading reading{.divisor = divisor};
  Gain gain;
  double queue = 0;
  for (int tick = 0; tick < kTicks; ++tick, reading.now += 25ms) {
    queue += offered * kBytesInATick;
    const double taken = std::min({queue, kBytesInATick, static_cast<double>(throttle.allowance(reading))});
    EXPECT_GE(taken, std::min(queue, 0.9 * kBytesInATick / divisor)) << "a tick without its share";
    reading.gaining =
        gain.take({reading.logged_bytes, static_cast<uint64_t>(tick * applied * kBytesInATick)}, 1000);
    reading.logged_bytes += static_cast<uint64_t>(taken);
    queue -= taken;
    reading.queued = queue > kBytesInATick;
  }
  return static_cast<double>(reading.logged_bytes) / (kTicks * kBytesInATick);
}

TEST(Throttle, HoldsNoCommitsThatQueueOnlyForRoom) {
  Throttle throttle(1s, 25ms);
  for (int tick = 0; tick < 400; ++tick) {
    const Instant now = Instant() + tick * std::chrono::milliseconds(25);
    EXPECT_EQ(throttle.allowance({now, uint64_t{100} * tick, true, 8, /*lacks_room=*/true}), UINT64_MAX);
  }
}

TEST(Throttle, SlowsOnlyASaturatingLoadAndOnlyWhileAMemberIsBehind) {
  EXPECT_DOUBLE_EQ(share_taken(2, 1), 1);
  EXPECT_DOUBLE_EQ(share_taken(0.9, 8), 0.9);
  EXPECT_NEAR(share_taken(2, 2), 0.6, 0.03);
  EXPECT_NEAR(share_taken(2, 8), 0.18, 0.03);
}

TEST(Throttle, SlowsNothingWhileTheMemberGainsGround) {
  EXPECT_DOUBLE_EQ(share_taken(2, 2, 1.5), 1);
  EXPECT_NEAR(share_taken(2, 2, 1.05), 0.6, 0.03);
}

TEST(Gain, CountsARefillAndOutlastsAPauseButNotALogThatIsOnlyTrimmed) {
  Gain gain;
  Gain::Reading reading;
  const auto tick = [&](uint64_t refilled) {
    reading.logged_bytes += 100;
    reading.refill_bytes += refilled;
    return gain.take(reading, 1000);
  };
  tick(0);
  for (int i = 0; i < 100; ++i) EXPECT_TRUE(tick(300));
  for (int i = 0; i < 7; ++i) EXPECT_TRUE(tick(0));
  EXPECT_FALSE(tick(0));
  reading.applied_bytes = reading.logged_bytes;
  EXPECT_FALSE(tick(0));
}

// After a minute, the bytes that were logged and that wait. Both rates are for each tick.
std::pair<uint64_t, uint64_t> paced(uint64_t offered, uint64_t applied) {
  const GroupTuning tuning;
  ApplyPace pace(tuning);
  ApplyPace::Reading reading;
  for (int tick = 0; tick < 2400; ++tick, reading.now += tuning.tick) {
    reading.applied_bytes += std::min(applied, reading.waiting_bytes);
    if (!pace.holds(reading)) reading.logged_bytes += offered;
    reading.waiting_bytes = reading.logged_bytes - reading.applied_bytes;
  }
  return {reading.logged_bytes, reading.waiting_bytes};
}

TEST(ApplyPace, LeavesASlowStandbySecondsOfWorkAndSlowsNothingElse) {
  EXPECT_LT(paced(1000, 100).second, 100 * 40 * 8);
  EXPECT_GT(paced(1000, 100).first, 100 * 2400);
  EXPECT_EQ(paced(1000, 1000).first, 1000 * 2400);
  EXPECT_EQ(paced(1000, 0).first, 1000 * 2400);
}

}  // namespace
}  // namespace tidemark::group
