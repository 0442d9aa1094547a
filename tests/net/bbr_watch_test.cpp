#include "net/bbr_watch.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

constexpr TcpReading kStalled{
    .round_trip = 102ms, .least_round_trip = 100ms, .packets_in_flight = 4, .bytes_unsent = 20'000};

class BbrRestart : public testing::Test {
 protected:
  // With a reading before each step.
  int restarts_in(Duration time, const TcpReading& reading) {
    int restarts = 0;
    for (const Instant end = now_ + time; now_ < end; now_ += 120ms)
      restarts += watch_.needs_restart(reading, now_) ? 1 : 0;
    return restarts;
  }

 private:
  BbrWatch watch_;
  Instant now_{1h};
};

TEST_F(BbrRestart, ComesOnceForEachStall) {
  EXPECT_EQ(restarts_in(200ms, kStalled), 0);
  EXPECT_EQ(restarts_in(200ms, kStalled), 1);
  EXPECT_EQ(restarts_in(1min, kStalled), 0);
  EXPECT_EQ(restarts_in(1s, {}), 0);
  EXPECT_EQ(restarts_in(1s, kStalled), 1);
}

TEST_F(BbrRestart, IsRareOnALinkThatEveryStepFills) {
  int restarts = 0;
  for (int step = 0; step < 60; ++step) restarts += restarts_in(800ms, kStalled) + restarts_in(100ms, {});
  EXPECT_GT(restarts, 0);
  EXPECT_LE(restarts, 12);
}

TEST_F(BbrRestart, SparesAProbeInTheMiddleOfABodyButNotAStallAfterIt) {
  TcpReading fast = kStalled;
  fast.packets_in_flight = 400;
  for (int probe = 0; probe < 3; ++probe) {
    EXPECT_EQ(restarts_in(10s, fast), 0);
    EXPECT_EQ(restarts_in(600ms, kStalled), 0);
  }
  EXPECT_EQ(restarts_in(1s, kStalled), 1);
}

TEST_F(BbrRestart, LeavesAFullLinkAFastOneAndANearOneAlone) {
  TcpReading full = kStalled;
  full.round_trip = 140ms;
  TcpReading fast = kStalled;
  fast.packets_in_flight = 400;
  TcpReading near = kStalled;
  near.round_trip = near.least_round_trip = 1ms;
  for (const TcpReading& reading : {full, fast, near}) EXPECT_EQ(restarts_in(10s, reading), 0);
}

}  // namespace
}  // namespace tidemark
