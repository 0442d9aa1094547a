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

 private:
  // What ids may take of the link each second, or SIZE_MAX.
  [[nodiscard]] size_t rate() const;
  void send(IdBatches batches);

  const FleetContext& context_;
  Link& link_;
  Flow& flow_;
  const bool paced_;
  const uint64_t cap_;
  const bool promoting_;
  IdMark sent_;
  std::optional<IdRequest> request_;
  Instant next_send_;
};

}  // namespace tidemark
