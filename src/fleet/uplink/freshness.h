// How old a follower's version is at most. A heartbeat that answers a ping was made after the ping was sent,
// whatever any clock says. The primary's clock only dates the heartbeats between one answer and the next.
#pragma once

#include <deque>
#include <optional>

#include "fleet/frames.h"
#include "fleet/moment.h"
#include "history/position.h"

namespace tidemark {

class Freshness {
 public:
  // The stamp of a ping that is about to be sent.
  uint64_t stamp(Moment now);
  // For an authentic answer. Returns when its ping was sent, unless that is forgotten.
  std::optional<Instant> take(const Proof& proof, Moment now);
  // For an authentic heartbeat. Returns false if it is no later than one already taken.
  bool take(const Heartbeat& heartbeat, Moment now);
  // For an authentic one that may have been overtaken.
  void take_earlier(const Heartbeat& heartbeat, Moment now);
  void reach(const Position& held, Moment now);

  // The version held was the primary's newest at this moment or later.
  [[nodiscard]] std::optional<Moment> current_at() const { return current_at_; }
  // When it was committed, at the latest, if the primary's wall clock has been true.
  [[nodiscard]] std::optional<Moment> committed_at() const;

 private:
  struct Sighting {
    Heartbeat heartbeat;
    Moment at;
  };

  static std::optional<Moment> date_of(const Heartbeat& heartbeat, const std::optional<Sighting>& proof);
  void check_clocks(const Heartbeat& heartbeat, Moment now);
  void forget_dates();
  void sight(const Heartbeat& heartbeat, Moment at, Moment now);
  void settle(Moment now);

  std::deque<Moment> pings_;       // unanswered
  std::optional<Sighting> last_;   // with the time of its arrival
  std::optional<Sighting> proof_;  // the latest
  std::optional<Sighting> proof_before_;
  std::deque<Sighting> ahead_;
  std::optional<Position> held_;
  std::optional<Moment> current_at_;
};

}  // namespace tidemark
