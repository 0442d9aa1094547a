// How proof that the group was replaced reaches every member, whichever of them a follower calls.
#pragma once

#include "group/core.h"

namespace tidemark::group {

class FenceRelay {
 public:
  explicit FenceRelay(Core& core) : core_(core) {}

  void tick();
  // The first message of a follower that is turned away.
  void overhear(const Message& first);
  // `has_other_primary` is whether this member leads, or hears one that serves and is not the sender.
  void take(Term term, const Fence& fence, bool has_other_primary);

 private:
  Core& core_;
  Instant next_;
};

}  // namespace tidemark::group
