// How much may be sent to one follower, and when, judged from its acknowledgements. Socket buffers and
// proxies hide megabytes, so what the link has taken says little about what has arrived.
#pragma once

#include <deque>
#include <optional>

#include "fleet/frames.h"
#include "fleet/plan/link_speed.h"

namespace tidemark {

class Flow {
 public:
  Flow(const FleetTuning& tuning, uint64_t max_bytes_per_second, Duration round_trip);

  // Begins the counts again, for a new Ask.
  void restart();
  // The link keeps to it. Here it only tells what suits that link.
  void set_cap(uint64_t max_bytes_per_second);
  void count_sent(size_t bytes, Instant now, uint64_t step_pages = 0);
  // Throws Error(kCorrupt) if it counts more than was sent.
  void take(const Ack& ack, Instant now);

  [[nodiscard]] const LinkSpeed& speed() const { return speed_; }
  [[nodiscard]] uint64_t sent() const { return sent_; }
  [[nodiscard]] uint64_t received() const { return received_; }
  [[nodiscard]] uint64_t applied() const { return applied_; }
  // Applied, or in the follower's file.
  [[nodiscard]] uint64_t settled() const { return std::max(applied_, filed_); }
  // Whether the follower has room for another chunk.
  [[nodiscard]] bool window_open(uint64_t window_bytes) const { return sent_ - settled() < window_bytes; }
  // Whether what was sent is nearly through. Only then is the next target chosen, so that it is fresh.
  [[nodiscard]] bool link_has_room() const;
  // Whether the follower has applied all that is not recent. Until then, a body would go stale in its queue.
  [[nodiscard]] bool keeps_up(Instant now) const;
  // Whether so much has arrived and waits that the follower is the limit, and the link's speed is unknown.
  [[nodiscard]] bool waits_to_be_applied() const { return received_ - applied_ >= tuning_.window_bytes / 2; }
  // Whether, by its last word, the follower has had a frame for that long since then, and not applied it.
  [[nodiscard]] bool has_kept_waiting(Duration time, Instant since) const;
  // Whether the steps that it has yet to apply will keep it busy. Only unsent ones can give way to a delta.
  [[nodiscard]] bool has_enough_steps() const;
  // Whether the link could carry more than it has been given.
  [[nodiscard]] bool underfed() const;
  [[nodiscard]] size_t piece_bytes() const;

 private:
  struct SentFrame {
    uint64_t end = 0;
    Instant sent;
    uint64_t step_pages = 0;
    std::optional<Instant> received;
  };

  [[nodiscard]] bool in_flight_within(Duration time) const;

  const FleetTuning& tuning_;
  LinkSpeed speed_;
  uint64_t sent_ = 0;
  uint64_t received_ = 0;
  uint64_t applied_ = 0;
  uint64_t filed_ = 0;
  std::deque<SentFrame> unapplied_;
  uint64_t pages_unapplied_ = 0;  // of steps
  double pages_lately_ = 0;       // applied in about the ring's reach
  Instant last_ack_;
  bool congested_ = false;  // data has queued on a narrow link, and none has gone faster since
  std::optional<Instant> sample_start_;
  uint64_t sample_received_ = 0;
};

}  // namespace tidemark
