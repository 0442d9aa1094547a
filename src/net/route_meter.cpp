#include "net/route_meter.h"

#include <algorithm>
#include <utility>

namespace tidemark {
namespace {

// That are timed.
constexpr size_t kLeastPackets = 6;
constexpr Duration kLongestPause = std::chrono::seconds(15);

}  // namespace

std::optional<Duration> RouteMeter::take(const TcpReading& reading, Instant now, Duration of_interest) {
  std::optional<Duration> found;
  route_ = std::min(route_, reading.round_trip);
  if (phase_ == Phase::kWatching) {
    watch(reading, now, of_interest);
  } else if (phase_ == Phase::kDraining && reading.drained) {
    phase_ = Phase::kDrained;
    drained_at_ = now;
  } else if (phase_ == Phase::kTiming) {
    found = time(reading, now);
  }
  if (phase_ != Phase::kTiming) last_ = reading;
  return found;
}

void RouteMeter::watch(const TcpReading& reading, Instant now, Duration of_interest) {
  const Duration known = std::max(route_, reading.least_round_trip);
  if (now < next_try_ || reading.window_after_loss < kLeastPackets ||
      reading.packets_resent == last_.packets_resent ||
      reading.round_trip < std::max(of_interest, known * 5 / 4)) {
    return;
  }
  phase_ = Phase::kDraining;
  // A try costs two round trips.
  next_try_ = now + std::exchange(pause_, std::min(2 * pause_, kLongestPause)) + 4 * reading.round_trip;
}

void RouteMeter::wrote(size_t bytes) {
  if (phase_ != Phase::kDrained) return;
  const size_t packets = std::min(bytes / std::max<size_t>(last_.packet_bytes, 1), last_.packets_allowed);
  phase_ = packets >= kLeastPackets ? Phase::kTiming : Phase::kWatching;
  if (phase_ != Phase::kTiming) return;
  // The last one's acknowledgement may be delayed.
  timed_bytes_ = (packets - 1) * last_.packet_bytes;
  first_answer_.reset();
}

std::optional<Duration> RouteMeter::time(const TcpReading& reading, Instant now) {
  const uint64_t acknowledged = reading.bytes_acknowledged - last_.bytes_acknowledged;
  const Duration taken = now - drained_at_;
  if (acknowledged > 0 && !first_answer_) first_answer_ = taken;
  const bool lost = reading.packets_resent != last_.packets_resent;
  if (acknowledged < timed_bytes_ && !lost) return {};
  phase_ = Phase::kWatching;
  // On a slow link the time goes into sending the packets, and their answers come far apart.
  if (lost || taken > *first_answer_ * 9 / 8 + kPoll) return {};
  return route_ = std::min(*first_answer_, reading.round_trip);
}

}  // namespace tidemark
