// The shared commit ids that a source sends to one follower. The newest go ahead of each step or body, since
// those are the ones that clients resend if the primary dies. The follower asks for any that were left out.
#pragma once

#include "fleet/source/flow.h"

namespace tidemark {

class IdFeed {
 public:
  IdFeed(const FleetContext& context, Link& link, Flow& flow, const Hello& hello);

  // Before a transfer to that version, and while the follower stays there.
  void send_up_to(Version version);
  void take(const IdRequest& request);
  void take(const IdAck& ack);

 private:
  struct InFlight {
    Instant sent;
    size_t bytes = 0;
    size_t bytes_with_earlier = 0;
  };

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
  IdMark sent_;
  std::optional<IdRequest> request_;
  Instant next_send_;
  std::deque<InFlight> in_flight_;
  size_t bytes_ = 0;   // of those
  size_t window_ = 0;  // for them: what the link has been seen to carry in a second. One batch always may go.
};

}  // namespace tidemark
