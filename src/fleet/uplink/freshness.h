// How old a follower's version is, from the primary's signed heartbeats and this node's steady clock alone.
// The quickest heartbeat so far ties the two clocks together, so lag leaves out the link's least delay.
#pragma once

#include <deque>
#include <optional>

#include "history/position.h"
#include "history/voucher.h"
#include "io/environment.h"

namespace tidemark {

class Freshness {
 public:
  // For an authentic heartbeat. Returns false if it is no later than one already taken.
  bool take(const Heartbeat& heartbeat, Instant now);
  void reach(const Position& held, Instant now);

  // When the version held was last known to be the primary's newest.
  [[nodiscard]] std::optional<Instant> current_at() const { return current_at_; }

 private:
  struct Sighting {
    Point newest;
    Instant at;
  };

  void settle(Instant now);

  std::optional<Heartbeat> last_;
  Instant primary_start_;       // on this node's clock
  std::deque<Sighting> ahead_;  // of the version held
  std::optional<Position> held_;
  std::optional<Instant> current_at_;
};

}  // namespace tidemark
