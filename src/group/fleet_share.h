// What every member must know of the fleet in case it takes over: the followers, and the revoked tokens.
#pragma once

#include "fleet/source/root.h"
#include "group/roster.h"

namespace tidemark::group {

class FleetShare {
 public:
  FleetShare(Core& core, Root& root) : core_(core), root_(root) {}

  // At each tick of a primary that serves.
  void tell(const Roster& roster);
  void take(FleetNotes notes);
  // Those that the committed config names.
  void revoke_tokens();

 private:
  Core& core_;
  Root& root_;
  Instant next_;
  size_t revoked_ = 0;  // how many of the config's names
};

}  // namespace tidemark::group
