// Whether a running primary's tokens are on hold: see replica/token_hold.h.
#pragma once

#include <mutex>

#include "fleet/frames.h"
#include "fleet/source/revocation_file.h"
#include "replica/token_hold.h"

namespace tidemark {

class TokenGate {
 public:
  TokenGate(const FleetContext& context, RevocationFile& revocations) : replica_(context.replica) {
    if (context.id != 0) return;  // a relay may have been seeded from a backup of such a primary
    const auto review = [this, &revocations] {
      const std::lock_guard lock(mutex_);
      holds_ = standing_holds(revocations.list());
    };
    review();
    revocations.on_growth(review);
  }

  // From any thread. A member's history can change while it runs.
  [[nodiscard]] Version hold() const {
    const std::lock_guard lock(mutex_);
    return holds_.empty() ? 0 : hold_on(replica_.status().label, holds_);
  }
  [[nodiscard]] bool shut() const { return hold() != 0; }

  [[nodiscard]] std::optional<Refusal> refusal() const {
    if (!shut()) return std::nullopt;
    const SealedPtr newest = replica_.newest();
    return Refusal{Code::kLoading, std::string(kTokenHoldReason),
                   newest ? std::optional(newest->position) : std::nullopt};
  }

  // Once for each run of a follower.
  bool asks_for_revocations(uint64_t run) {
    return shut() && asked_.size() < kMostKnownFollowers && asked_.insert(run).second;
  }

 private:
  Replica& replica_;
  mutable std::mutex mutex_;
  std::set<Version> holds_;  // under the mutex
  std::set<uint64_t> asked_;
};

}  // namespace tidemark
