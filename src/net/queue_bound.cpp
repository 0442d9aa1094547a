#include "net/queue_bound.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "fleet/context.h"

namespace tidemark {
namespace {

constexpr double kPacketsQueued = 1;
constexpr Duration kLateAcknowledgement = std::chrono::milliseconds(80);
constexpr int kRoundsOfJitter = 32;  // over which it fades
constexpr double kLeastPackets = 2;
// Of the window, in each further round that finds no queue.
constexpr double kWidening = 0.2;
constexpr double kFastestWidening = 0.4;
constexpr Duration kRouteLasts = std::chrono::seconds(8);
constexpr double kDrainingPart = 0.9;
// A delay that outlasts them is the route's, or another program's doing.
constexpr unsigned kRoundsOfADrain = 4;

}  // namespace

// A queue that never went would in time be taken for the route. Senders that share a link see it empty at the
// same moments, so they come to drain it together.
bool QueueBound::drains(Instant now) const { return route_ && now - route_seen_at_ > kRouteLasts; }

double QueueBound::packets(Instant now) const {
  return std::max(kLeastPackets,
                  std::round(drains(now) ? kDrainingPart * on_the_way_ : on_the_way_ + kPacketsQueued));
}

void QueueBound::end_drain(Instant now) {
  route_seen_at_ = now;
  least_in_drain_ = Duration::max();
  rounds_in_drain_ = 0;
}

void QueueBound::time_packet(Duration taken, Duration packet_time, Instant now) {
  // Paced packets cannot lengthen a queue so fast. Taking such a delay for one would leave the link idle.
  const Duration rise = taken - std::exchange(last_taken_, taken);
  if (rise > packet_time + kLateAcknowledgement) jitter_ = std::max(jitter_, rise / 2);
  route_ = std::min(route_.value_or(taken), taken);
  if (taken <= *route_ + jitter_ + packet_time / 2) {
    end_drain(now);
  } else if (drains(now)) {
    least_in_drain_ = std::min(least_in_drain_, taken);
  }
}

void QueueBound::end_round(size_t most_in_flight, Duration round_trip, Instant now) {
  if (!route_) return;
  const double used = std::min(static_cast<double>(most_in_flight), packets(now));
  const Duration usual = *route_ + jitter_;
  jitter_ -= jitter_ / kRoundsOfJitter;
  const double carried = used * to_seconds(usual) / to_seconds(std::max(usual, round_trip));
  const double queued = used - carried;
  const bool filled = used == packets(now);
  if (drains(now)) {
    if (++rounds_in_drain_ < kRoundsOfADrain || least_in_drain_ == Duration::max()) return;
    route_ = least_in_drain_;
    end_drain(now);
  } else if (queued < 0.5 && filled) {
    const double widening = std::clamp((rounds_with_room_++ - 1.0) * kWidening, 0.0, kFastestWidening);
    on_the_way_ = std::max(on_the_way_, carried * (1 + widening));
  } else if (filled || queued > kPacketsQueued) {
    on_the_way_ = carried;
    rounds_with_room_ = 0;
  }
}

}  // namespace tidemark
