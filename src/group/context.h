// What every part of one member's logic shares. All of it runs on the fleet's loop, unless it says otherwise.
#pragma once

#include "fleet/context.h"
#include "group/tuning.h"

namespace tidemark::group {

struct GroupContext {
  const FleetContext& fleet;
  GroupTuning tuning;
  std::string name;  // of the group
  // Without a coordinator, the fleet addresses of those who found the group, and where to look for it later.
  std::vector<std::string> members;
  // Takes every process of a seat for the confirmed one, so a majority resumes after any restarts. It is off
  // since a clone or a rollback can then lose commits: turn it on for machines that have neither. See
  // journal/a-vote-belongs-to-a-process.md.
  bool trust_disk = false;

  [[nodiscard]] Instant now() const { return fleet.now(); }
};

}  // namespace tidemark::group
