#include "net/route_meter.h"

#include <algorithm>

namespace tidemark {
namespace {

// With fewer in flight, the round trip may be that of delayed acknowledgements.
constexpr size_t kLeastPackets = 4;
// The kernel's smoothed round trip has followed a change of load by then.
constexpr int kSettlingTrips = 3;

}  // namespace

// A connection's own queue grows and shrinks with its packets in flight, which each loss halves. So a round
// trip that stays the same through that is the route's.
void RouteMeter::add(const TcpReading& reading, Instant now) {
  const Duration trip = reading.round_trip;
  const size_t packets = reading.packets_in_flight;
  route_ = std::min(route_, trip);
  stretch_.shortest = std::min(stretch_.shortest, trip);
  stretch_.longest = std::max(stretch_.longest, trip);
  if (stretch_.longest > stretch_.shortest * 5 / 4) stretch_ = {trip, trip, packets, packets};
  stretch_.fewest_packets = std::min(stretch_.fewest_packets, packets);
  stretch_.most_packets = std::max(stretch_.most_packets, packets);
  if (stretch_.most_packets < std::max(kLeastPackets, stretch_.fewest_packets * 3 / 2)) return;
  if (!stretch_.load_varied_at) stretch_.load_varied_at = now;
  if (now - *stretch_.load_varied_at >= kSettlingTrips * trip) route_ = stretch_.shortest;
}

Duration RouteMeter::least_round_trip(const TcpReading& reading) const {
  // The smoothed round trip is always somewhat above the least, so only a clear difference is a new route.
  return route_ > reading.least_round_trip * 5 / 4 ? route_ : reading.least_round_trip;
}

}  // namespace tidemark
