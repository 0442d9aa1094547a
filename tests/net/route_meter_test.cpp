#include "net/route_meter.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

// Reno's sawtooth between 20 and 40 packets, after a handshake of 1 ms. A round trip shows the load before
// it.
Duration route_found(Duration route, Duration packet_time) {
  RouteMeter meter;
  TcpReading reading{.round_trip = 1ms, .least_round_trip = 1ms};
  Instant now;
  Duration most{};
  for (size_t trip = 0; trip < 100; ++trip) {
    reading.packets_in_flight = 20 + trip % 21;
    meter.add(reading, now);
    most = std::max(most, meter.least_round_trip(reading));
    reading.round_trip = std::max(route, packet_time * static_cast<int>(reading.packets_in_flight));
    now += reading.round_trip;
  }
  return most;
}

TEST(RouteMeter, FindsALongerRoute) { EXPECT_EQ(route_found(100ms, 240us), 100ms); }

TEST(RouteMeter, DoesNotTakeTheConnectionsOwnQueueForOne) { EXPECT_EQ(route_found(1ms, 48ms), 1ms); }

TEST(RouteMeter, NorDelayedAcknowledgements) {
  RouteMeter meter;
  TcpReading reading{.round_trip = 40ms, .least_round_trip = 1ms};
  for (int step = 0; step < 100; ++step) {
    reading.packets_in_flight = step % 3;
    meter.add(reading, Instant() + step * 40ms);
  }
  EXPECT_EQ(meter.least_round_trip(reading), 1ms);
}

}  // namespace
}  // namespace tidemark
