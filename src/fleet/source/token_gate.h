// Decides what an identity may be sent, now. Links, transfers, delta files and slices' backups all ask it.
#pragma once

#include <mutex>

#include "fleet/frames.h"
#include "fleet/source/revocation_file.h"
#include "replica/token_hold.h"

namespace tidemark {

class TokenGate {
 public:
  TokenGate(const FleetContext& context, RevocationFile& revocations);

  // Why it is to get nothing ever again, or nothing.
  [[nodiscard]] std::optional<Refusal> revocation(const Identity& receiver) const;
  // The same, or why it must wait because the tokens are on hold. Ask it before anything begins.
  [[nodiscard]] std::optional<Refusal> refusal(const Identity& receiver) const;
  // Whether it may still have all the keys of that definition. Ask it before each piece.
  [[nodiscard]] bool allows(const Identity& receiver, const SlicePtr& keys) const;
  // Whether this node knows a later definition, so that no transfer should begin by this one.
  [[nodiscard]] bool is_redefined(const SlicePtr& keys) const { return successor_of(keys) != nullptr; }

  // These three are for any thread: see replica/token_hold.h. A member's history can change while it runs.
  [[nodiscard]] Version hold() const;
  // Empty unless the tokens are on hold.
  [[nodiscard]] std::string_view why_shut() const;
  [[nodiscard]] bool shut() const { return !why_shut().empty(); }

  // Once for each run of a follower.
  bool asks_for_revocations(uint64_t run) {
    return shut() && asked_.size() < kMostKnownFollowers && asked_.insert(run).second;
  }

 private:
  [[nodiscard]] SlicePtr successor_of(const SlicePtr& keys) const;

  const FleetContext& context_;
  const RevocationFile& revocations_;
  const bool on_primary_ = context_.id == 0;
  mutable std::mutex mutex_;
  std::set<Version> holds_;  // under the mutex
  std::set<uint64_t> asked_;
};

}  // namespace tidemark
