// How old a follower's version is at most. A heartbeat that answers a ping was made after the ping was sent,
// whatever any clock says. The primary's clock only dates the heartbeats between one answer and the next.
// Only the primary's word shows that, so a relay's answers date nothing later than an anchor does: an answer
// on the primary's own link, or a voucher for a nonce that went up through the relays.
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
  std::optional<Instant> take(const Proof& proof, bool from_primary, Moment now);
  // Whether the answer to the ping that was sent then calls for a new anchor. `quiet` is as in Chatter.
  [[nodiscard]] bool needs_anchor(Instant asked, Duration quiet, Moment now) const;
  // Asks for one.
  Challenge challenge(uint64_t random, Moment now);
  [[nodiscard]] bool awaits(const Voucher& voucher) const;
  // For an authentic voucher. Returns when its challenge was sent, unless that is forgotten.
  std::optional<Instant> take(const Voucher& voucher, Moment now);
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

  struct Asked {
    uint64_t nonce = 0;
    Moment at;
  };

  static std::optional<Moment> date_of(const Heartbeat& heartbeat, const std::optional<Sighting>& proof);
  // That date, or the earlier one that the anchors bear out.
  [[nodiscard]] std::optional<Moment> anchored(const Heartbeat& heartbeat, Moment at, Moment now) const;
  void anchor(const Sighting& sighting) { anchor_before_ = std::exchange(anchor_, sighting); }
  void check_clocks(const Heartbeat& heartbeat, Moment now);
  void note_next_run(const Heartbeat& heartbeat, Moment now);
  void change_run(const Heartbeat& answer, Moment now);
  void forget_dates();
  void sight(const Heartbeat& heartbeat, Moment at, Moment now);
  void settle(Moment now);

  std::deque<Moment> pings_;       // unanswered
  std::optional<Sighting> last_;   // with the time of its arrival
  std::optional<Sighting> proof_;  // the latest
  std::optional<Sighting> proof_before_;
  std::optional<Sighting> next_run_;  // after that of the proof, dated by the primary's wall clock
  std::deque<Asked> challenges_;      // unanswered
  Instant last_challenge_;
  std::optional<Sighting> anchor_;
  std::optional<Sighting> anchor_before_;
  std::deque<Sighting> ahead_;
  std::optional<Position> held_;
  std::optional<Moment> current_at_;
};

}  // namespace tidemark
