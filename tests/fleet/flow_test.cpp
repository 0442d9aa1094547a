#include "fleet/source/flow.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

class FlowTest : public testing::Test {
 protected:
  // The follower receives and applies at that rate, and acknowledges ten times a second.
  void drain(uint64_t bytes_per_second, Duration time) {
    for (const Instant end = now + time; now < end; flow.take(ack, now)) {
      now += 100ms;
      ack.applied = ack.received = std::min(flow.sent(), ack.received + bytes_per_second / 10);
    }
  }

  FleetTuning tuning;
  Flow flow{tuning, 0, 100ms};
  Instant now;
  Ack ack{.round_trip_ms = 100};
};

TEST_F(FlowTest, TheNextTargetIsChosenOnlyWhenBuffersAreNearlyEmpty) {
  flow.count_sent(6'000'000, now);
  drain(4'000'000, 900ms);
  EXPECT_FALSE(flow.link_has_room());
  drain(4'000'000, 300ms);
  EXPECT_TRUE(flow.link_has_room());
  EXPECT_FALSE(flow.underfed());
  EXPECT_LT(ack.received, flow.sent());
}

TEST_F(FlowTest, AnIdleLinkIsNotTakenForANarrowOne) {
  for (int i = 0; i < 50; ++i) {
    flow.count_sent(1000, now);
    drain(100'000, 100ms);
  }
  EXPECT_FALSE(flow.speed().narrow);
  flow.count_sent(1'000'000, now);
  drain(100'000, 3s);
  EXPECT_TRUE(flow.speed().narrow);
  drain(1'000'000, 200ms);
  EXPECT_FALSE(flow.speed().narrow);
}

TEST_F(FlowTest, AnAcknowledgementOfBytesNeverSentIsRefused) {
  flow.count_sent(10, now);
  EXPECT_THROW(flow.take({.received = 11}, now), Error);
}

}  // namespace
}  // namespace tidemark
