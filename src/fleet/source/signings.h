// Joins the primary's signatures for slices to this node's own copy of the version that they are of, which
// may come before or after them.
#pragma once

#include "fleet/source/slice_chains.h"

namespace tidemark {

class Signings {
 public:
  Signings(const FleetContext& context, SliceChains& slices) : context_(context), slices_(slices) {}

  // `whole` is the node's own version.
  void take(const SigningStart& start, const SealedPtr& whole);
  void take(const SliceSignatures& signatures);
  // Pass it each of the node's versions.
  void reach(const SealedPtr& whole);
  // Whether the node must not pass over that version.
  [[nodiscard]] bool awaits(const Point& point) const { return open_.contains(point.version); }
  // The node is being sent a body that ends there, or with 0 none.
  void head_for(Version target) { body_target_ = target; }
  [[nodiscard]] Version body_target() const { return body_target_; }
  // No slice awaits one now. Those that hold no version stay, for a node that is late.
  void forget();

 private:
  struct Signing {
    SealedPtr whole;
    std::optional<SliceSignatures> signatures;
  };

  void check(Signing signing);

  const FleetContext& context_;
  SliceChains& slices_;
  std::multimap<Version, Signing> open_;
  Version body_target_ = 0;
};

}  // namespace tidemark
