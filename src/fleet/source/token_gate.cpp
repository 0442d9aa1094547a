#include "fleet/source/token_gate.h"

namespace tidemark {

TokenGate::TokenGate(const FleetContext& context, RevocationFile& revocations)
    : context_(context), revocations_(revocations) {
  if (!on_primary_) return;  // a relay hears of the holds of primaries that it has nothing from
  const auto review = [this] {
    const std::lock_guard lock(mutex_);
    holds_ = standing_holds(revocations_.list());
  };
  review();
  revocations.on_growth(review);
}

std::optional<Refusal> TokenGate::revocation(const Identity& receiver) const {
  if (!revocations_.covers(receiver)) return std::nullopt;
  const std::string or_removed = receiver.slice == kWholeDatabase
                                     ? ""
                                     : fmt::format(", or its slice {} has been removed", receiver.slice_name);
  return Refusal{Code::kNoAuth, fmt::format("the token {} has been revoked{}; ask for a new one",
                                            receiver.name, or_removed)};
}

std::optional<Refusal> TokenGate::refusal(const Identity& receiver) const {
  if (auto revoked = revocation(receiver)) return revoked;
  const std::string_view why = receiver.is_primary ? "" : why_shut();
  if (why.empty()) return std::nullopt;
  const SealedPtr newest = context_.replica.newest();
  return Refusal{Code::kLoading, std::string(why), newest ? std::optional(newest->position) : std::nullopt};
}

bool TokenGate::allows(const Identity& receiver, const SlicePtr& keys) const {
  if (slice_id_of(keys) != receiver.slice || revocations_.covers(receiver)) return false;
  const SlicePtr later = successor_of(keys);
  return !later || keys->ranges().without(later->ranges()).empty();
}

SlicePtr TokenGate::successor_of(const SlicePtr& keys) const {
  const SlicePtr latest = context_.slices.find(slice_id_of(keys));
  return supersedes(latest, keys) ? latest : nullptr;
}

Version TokenGate::hold() const {
  const std::lock_guard lock(mutex_);
  return holds_.empty() ? 0 : hold_on(context_.replica.status().label, holds_);
}

std::string_view TokenGate::why_shut() const {
  if (!revocations_.in_doubt() && hold() == 0) return {};
  return on_primary_ ? kTokenHoldReason : kRelayHoldReason;
}

}  // namespace tidemark
