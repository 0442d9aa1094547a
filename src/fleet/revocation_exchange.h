// One node's half of making its revocations agree with a peer's. Each end greets with a summary of its list,
// sends what the other may lack by that, and from then on only what is new.
#pragma once

#include "fleet/network.h"

namespace tidemark {

// Neighbouring entries, in the order of their signatures.
struct RevokedRun {
  uint64_t last = 0;  // the start of the last one's signature
  uint64_t sum = 0;   // of the next bytes of each one's
};
// An empty one asks for everything.
using RevokedSummary = std::vector<RevokedRun>;

RevokedSummary summarize(const Revocations& list);

class RevocationExchange {
 public:
  explicit RevocationExchange(const Revocations& list) : list_(&list) {}

  // Sends short frames in the summary's order, so whatever a brief contact carries is not sent again.
  void begin(Link& link, const RevokedSummary& theirs);
  // Call it when the list has grown.
  void tell(Link& link);
  // What `merge` adds to the list has come from the peer, and is not sent back.
  void take(const std::function<void()>& merge);

 private:
  const Revocations* list_;
  size_t told_ = 0;  // the peer has so many of the first entries
};

}  // namespace tidemark
