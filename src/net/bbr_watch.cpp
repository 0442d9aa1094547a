#include "net/bbr_watch.h"

namespace tidemark {
namespace {

// On a shorter way BBR recovers in no time.
constexpr Duration kLeastWatchedRoundTrip = std::chrono::milliseconds(20);
constexpr int kRoundTripsOfWaiting = 2;
// With more in flight, it is carrying a body at speed.
constexpr size_t kFewPackets = 128;
// Every 10 s BBR holds even such a connection to four packets, to time the route, and recovers by itself.
constexpr Duration kLongestProbe = std::chrono::seconds(1);
// A start overflows a link that is really narrow.
constexpr Duration kLeastPause = std::chrono::seconds(5);

}  // namespace

bool BbrWatch::needs_restart(const TcpReading& reading, Instant now) {
  if (reading.packets_in_flight >= kFewPackets)
    next_restart_ = std::max(next_restart_, now + kLongestProbe + kRoundTripsOfWaiting * reading.round_trip);
  if (reading.bytes_unsent == 0) {
    waiting_since_.reset();
    restarted_ = false;
    return false;
  }
  if (!waiting_since_) waiting_since_ = now;
  const bool link_is_full = reading.round_trip > reading.least_round_trip * 5 / 4;
  if (restarted_ || now < next_restart_ || link_is_full ||
      reading.least_round_trip < kLeastWatchedRoundTrip ||
      now - *waiting_since_ < kRoundTripsOfWaiting * reading.round_trip)
    return false;
  next_restart_ = now + kLeastPause;
  return restarted_ = true;
}

}  // namespace tidemark
