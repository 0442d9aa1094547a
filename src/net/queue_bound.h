// How many packets a narrow link may have in flight, so that only one or two of them wait in its queue. That
// keeps the link full, and lets a forwarded reply or another follower's step pass at once. It goes by delay
// alone, as FAST TCP does. journal/short-queues.md has the measurements.
#pragma once

#include <optional>

#include "io/environment.h"

namespace tidemark {

class QueueBound {
 public:
  explicit QueueBound(double packets) : on_the_way_(packets) {}

  // For a full one. `packet_time` is what it takes at the bottleneck.
  void time_packet(Duration taken, Duration packet_time, Instant now);
  // With the round trip that its last few packets took.
  void end_round(size_t most_in_flight, Duration round_trip, Instant now);

  [[nodiscard]] double packets(Instant now) const;
  // The round trip without a queue.
  [[nodiscard]] std::optional<Duration> route() const { return route_; }

 private:
  [[nodiscard]] bool drains(Instant now) const;
  void end_drain(Instant now);

  double on_the_way_;              // packets that the link carries in one route()
  unsigned rounds_with_room_ = 2;  // at first it widens without delay
  std::optional<Duration> route_;
  Duration last_taken_ = Duration::max();
  Duration jitter_{};  // by how much the route is usually longer than its least
  Instant route_seen_at_;
  Duration least_in_drain_ = Duration::max();
  unsigned rounds_in_drain_ = 0;
};

}  // namespace tidemark
