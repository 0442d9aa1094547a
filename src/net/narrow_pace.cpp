#include "net/narrow_pace.h"

#include <algorithm>

#include "fleet/context.h"
#include "net/tcp_socket.h"

namespace tidemark {
namespace {

constexpr Duration kLateTimer = std::chrono::milliseconds(15);
constexpr double kLeastRate = 1000;
constexpr double kFirstPacedPackets = 7;  // in a round trip
constexpr double kFewestFirstPackets = 2;
constexpr double kPacketsPerSample = 4;
constexpr size_t kPacketsInAQueue = 3;
constexpr size_t kRounds = 8;
constexpr double kHeaderBytes = 52;
constexpr double kMostGain = 1.2;
constexpr double kGainAfterLoss = 0.95;
// A queue warns before it overflows. Without one, each try at a higher rate costs packets.
constexpr double kGrowthAfterQueue = 1.0 / 8;
constexpr double kGrowthAfterLoss = 1.0 / 1024;

}  // namespace

NarrowPace::NarrowPace(Duration round_trip, Duration least_round_trip, size_t packet_bytes, Instant now)
    : packet_bytes_(static_cast<double>(packet_bytes)),
      first_round_trip_(std::max(round_trip, kLateTimer)),
      least_round_trip_(least_round_trip),
      growth_(kGrowthAfterQueue),
      bound_(std::max(kFewestFirstPackets,
                      kFirstPacedPackets * to_seconds(least_round_trip) / to_seconds(first_round_trip_))),
      round_{.start = now} {
  if (round_trip >= kLongRoundTrip)
    rate_ = std::max(kLeastRate, kFirstPacedPackets * packet_bytes_ / to_seconds(round_trip));
}

Duration NarrowPace::time_for(double bytes, double rate) const {
  const double packets = (bytes + kHeaderBytes) / (packet_bytes_ + kHeaderBytes);
  return std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(packets * packet_bytes_ / std::max(rate, kLeastRate)));
}

void NarrowPace::sent(size_t bytes, Instant now) {
  if (rate_)
    next_send_ = std::max(next_send_, now - kLateTimer) + time_for(static_cast<double>(bytes), *rate_);
}

bool NarrowPace::has_room(size_t packets_in_flight, Instant now) const {
  return now >= next_send_ && static_cast<double>(packets_in_flight) < bound_.packets(now);
}

void NarrowPace::take(const LinkWindow::Progress& progress, size_t packets_in_flight, Instant now) {
  for (uint32_t left = progress.resent; left > 0; --left) sent(static_cast<size_t>(packet_bytes_), now);
  round_.progress.add(progress);
  round_.most_in_flight = std::max(round_.most_in_flight, packets_in_flight);
  // A look that comes late finds many packets at once, as on a wide link.
  const bool late = now - std::exchange(looked_, now) > 4 * kLateTimer;
  if (progress.bytes_delivered == 0) return;
  double rate = measure_rate(progress.bytes_delivered, now);
  if (late && rate_) rate = std::min(rate, *rate_);
  round_.best_rate = std::max(round_.best_rate, rate);
  // A short packet passes a narrow link sooner, beside which a full one would seem to have queued.
  const bool full = static_cast<double>(progress.bytes_delivered) >= 0.9 * packet_bytes_;
  if (progress.least_round_trip && full) time_packet(*progress.least_round_trip, rate, now);
  // On a narrow link a full packet takes much longer than the handshake's. So a wide one loses no time.
  if (rounds_.empty() && static_cast<double>(progress.bytes_delivered) >= packet_bytes_ &&
      progress.least_round_trip.value_or(Duration::max()) <
          least_round_trip_ + time_for(packet_bytes_, kWideRate))
    rate_.reset();
  const double sample = kPacketsPerSample * packet_bytes_;
  if (static_cast<double>(round_.progress.bytes_delivered) < sample ||
      now - round_.start < route() + time_for(sample, rate_.value_or(kWideRate)))
    return;
  if (!round_trips_.empty()) bound_.end_round(round_.most_in_flight, std::ranges::min(round_trips_), now);
  end_round();
  round_ = {.start = now};
}

// 0 until it has seen enough.
double NarrowPace::measure_rate(uint64_t bytes, Instant now) {
  const double sample = kPacketsPerSample * packet_bytes_;
  const auto since = [&](size_t index) {
    return static_cast<double>(delivered_ - deliveries_[index].second);
  };
  deliveries_.emplace_back(now, delivered_ += bytes);
  if (static_cast<double>(bytes) >= sample) return kWideRate;
  while (deliveries_.size() > 2 && since(1) >= sample) deliveries_.pop_front();
  return since(0) < sample ? 0 : since(0) / to_seconds(std::max(now - deliveries_.front().first, kLateTimer));
}

void NarrowPace::time_packet(Duration taken, double rate, Instant now) {
  bound_.time_packet(taken, time_for(packet_bytes_, rate_.value_or(kWideRate)), now);
  if (round_trips_.size() == kPacketsInAQueue) round_trips_.pop_front();
  round_trips_.push_back(taken);
  if (const Duration all = std::ranges::min(round_trips_); all > round_.longest_round_trip) {
    round_.longest_round_trip = all;
    round_.rate_then = rate;
  }
}

Duration NarrowPace::route() const {
  return std::max(bound_.route().value_or(first_round_trip_), kLateTimer);
}

void NarrowPace::slow_down(double gain, double growth) {
  // One stall must not bring it to a crawl.
  link_rate_ =
      std::max(link_rate_, rate_ ? *rate_ / 2 : kPacketsPerSample / 2 * packet_bytes_ / to_seconds(route()));
  gain_ = gain;
  growth_ = growth;
  rate_ = std::max(gain * link_rate_, kLeastRate);
}

void NarrowPace::end_round() {
  const LinkWindow::Progress& sum = round_.progress;
  const Duration queue = round_.longest_round_trip - route();
  const double best = round_.best_rate;
  // What arrived in this round was sent in it or in the last.
  const double offered =
      std::min(rate_.value_or(kWideRate), std::exchange(last_rate_, rate_).value_or(kWideRate));
  // A wide link that is given little, or has stalled, is late and loses packets too.
  const bool was_wide =
      std::ranges::any_of(rounds_, [](const Round& each) { return each.best_rate >= kWideRate; });
  const bool loaded = rate_ || (!was_wide && round_.most_in_flight >= 2 * kPacketsInAQueue);
  if (loaded && round_.rate_then > 0 && queue > route() / 8 + time_for(2 * packet_bytes_, round_.rate_then)) {
    queued_ = true;
    // If it carries all that it is offered, it is the route that has lengthened.
    if (round_.rate_then < 0.9 * offered || round_.rate_then > link_rate_) link_rate_ = round_.rate_then;
    slow_down(std::clamp(1 - to_seconds(queue) / to_seconds(5 * route()), 0.75, 0.95), kGrowthAfterQueue);
  } else if (loaded && sum.resent >= 2 && sum.resent > sum.delivered / (gain_ > 1 ? 16 : 8)) {
    link_rate_ = std::max(best, rounds_.empty() ? 0 : rounds_.back().best_rate);
    slow_down(kGainAfterLoss, kGrowthAfterLoss);
  } else if (rate_) {
    const bool widens = best > 1.15 * link_rate_ && best > 0.93 * offered;
    link_rate_ = std::max(link_rate_, best);
    gain_ = std::min(gain_ + growth_, kMostGain);
    growth_ = std::min(2 * growth_, kMostGain);
    rate_ = std::max(*rate_, link_rate_ * (widens ? 2 : gain_));
  }
  if (rate_ >= 2 * kWideRate || best >= kWideRate) rate_.reset();
  if (rounds_.size() == kRounds) rounds_.pop_front();
  rounds_.push_back(round_);
}

}  // namespace tidemark
