// What every part of one member's logic shares. All of it runs on the fleet's loop, unless it says otherwise.
#pragma once

#include "fleet/context.h"
#include "group/tuning.h"
#include "io/speed_trial.h"

namespace tidemark::group {

struct GroupContext {
  const FleetContext& fleet;
  GroupTuning tuning;
  std::string name;  // of the group
  // The fleet addresses of those who found the group, and where to look for it later. May be empty with a
  // coordinator.
  std::vector<std::string> members;
  SpeedTrial try_speed{};

  [[nodiscard]] Instant now() const { return fleet.now(); }
};

}  // namespace tidemark::group
