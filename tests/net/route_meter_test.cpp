#include "net/route_meter.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

// A connection whose handshake took 1 ms, and whose round trip is 100 ms when it loses a packet.
class Route : public testing::Test {
 protected:
  std::optional<Duration> take_after(Duration delay) { return meter.take(reading, now += delay, 10ms); }
  void lose_a_packet() {
    ++reading.packets_resent;
    take_after(100ms);
  }
  void drain_and_write(size_t bytes) {
    take_after(50ms);
    ASSERT_TRUE(meter.holding());
    reading.drained = true;
    take_after(50ms);
    ASSERT_FALSE(meter.holding());
    meter.wrote(bytes);
    reading.drained = false;
  }
  std::optional<Duration> acknowledge_after(Duration delay, size_t bytes = 10'000) {
    reading.bytes_acknowledged += bytes;
    return take_after(delay);
  }

  RouteMeter meter;
  TcpReading reading{.round_trip = 100ms,
                     .least_round_trip = 1ms,
                     .packet_bytes = 1400,
                     .packets_allowed = 12,
                     .window_after_loss = 12};
  Instant now;
};

TEST_F(Route, IsLongerIfADrainedConnectionIsNoQuicker) {
  lose_a_packet();
  drain_and_write(10'000);
  EXPECT_EQ(acknowledge_after(99ms), 99ms);
  now += 1h;
  lose_a_packet();
  EXPECT_FALSE(meter.holding()) << "it is known now";
}

TEST_F(Route, IsNotTheConnectionsOwnQueueWhichIsDrainedEverLessOften) {
  int tries = 0;
  for (const Instant end = now + 5min; now < end; lose_a_packet()) {
    if (!meter.holding()) continue;
    ++tries;
    drain_and_write(10'000);
    EXPECT_EQ(acknowledge_after(2ms), 2ms);
  }
  EXPECT_GT(tries, 5);
  EXPECT_LT(tries, 30);
}

TEST_F(Route, IsNotTimedByALostPacket) {
  lose_a_packet();
  drain_and_write(10'000);
  ++reading.packets_resent;
  EXPECT_EQ(acknowledge_after(300ms), std::nullopt);
  EXPECT_FALSE(meter.holding());
}

TEST_F(Route, NorByALoneOne) {
  lose_a_packet();
  drain_and_write(100);
  EXPECT_FALSE(meter.holding());
  EXPECT_EQ(acknowledge_after(100ms), std::nullopt);
}

TEST_F(Route, NorInAWindowTooSmallForTheTimedPackets) {
  reading.window_after_loss = 3;
  lose_a_packet();
  EXPECT_FALSE(meter.holding());
}

TEST_F(Route, NorByPacketsThatASlowLinkSpacesOut) {
  lose_a_packet();
  drain_and_write(10'000);
  EXPECT_EQ(acknowledge_after(100ms, 2800), std::nullopt);
  EXPECT_TRUE(meter.holding());
  EXPECT_EQ(acknowledge_after(100ms), std::nullopt);
  EXPECT_FALSE(meter.holding());
}

}  // namespace
}  // namespace tidemark
