// The shared commit ids that a source sends to one follower. The newest go ahead of each step or body, since
// those are the ones that clients resend if the primary dies. The follower asks for any that were left out.
// Where commits wait for followers, the data waits for all of its ids, unless the link is too slow for them.
#pragma once

#include "fleet/source/flow.h"

namespace tidemark {

class IdFeed {
 public:
  // What a link that ends leaves to the follower's next, since it may have ended before any wait ran out.
  struct Setback {
    std::optional<Version> joined_at;  // the follower's version then, if data has waited for ids since
    Instant slow_until;
    Instant left;
  };

  // `confirming` says whether the primary waits for followers to hold its versions.
  IdFeed(const FleetContext& context, Link& link, Flow& flow, const Hello& hello,
         std::function<bool()> confirming);

  // Before a transfer to that version, and while the follower stays there. If it returns false, the transfer
  // must wait for the next IdAck or for next_send().
  bool send_up_to(Version version);
  void take(const IdRequest& request);
  void take(const IdAck& ack);
  // Before the first transfer.
  void take(const Setback& earlier);

  [[nodiscard]] Instant next_send() const { return next_send_; }
  [[nodiscard]] std::optional<Setback> setback() const;

 private:
  struct InFlight {
    Instant sent;
    size_t bytes = 0;
    size_t bytes_with_earlier = 0;
  };

  struct Wait {
    Instant since;
    Version version = 0;
  };

  // Sends them oldest first, and returns whether the transfer should wait for more.
  bool send_in_order(Version version);
  void send_newest(Version version);
  [[nodiscard]] size_t room() const { return window_ - std::min(window_, bytes_); }
  // What ids may take of the link each second, or SIZE_MAX.
  [[nodiscard]] size_t rate() const;
  [[nodiscard]] bool may_send() const;
  [[nodiscard]] bool fits_cap(const std::vector<std::string>& batches) const;
  void send(IdBatches batches);

  const FleetContext& context_;
  Link& link_;
  Flow& flow_;
  const bool paced_;
  const uint64_t cap_;
  const std::function<bool()> confirming_;
  const Duration longest_wait_;  // by the first round trip, since the ids themselves lengthen later ones
  const Version joined_at_;
  Setback setback_;
  std::optional<Wait> wait_;
  Instant slow_until_;
  IdMark sent_;
  std::optional<IdRequest> request_;
  Instant next_send_;
  std::deque<InFlight> in_flight_;
  size_t bytes_ = 0;   // of those
  size_t window_ = 0;  // for them: what the link has been seen to carry in a second. One batch always may go.
};

}  // namespace tidemark
