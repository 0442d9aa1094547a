// A stretch of the fleet scenario, and the figures for it.
#pragma once

#include "bench/rig.h"

namespace tidemark::bench {

// Between phases, so that the next fault does not count against the last commits of the phase before.
constexpr double kGapSeconds = LagRecord::kInStepLag;

struct Phase {
  std::string name;
  double from = 0;
  double to = 0;
  Histogram commits;
  Meter primary;
};

using WatchersByGroup = std::map<std::string, std::vector<Watcher*>>;

void report_phase(Rig& rig, const Phase& phase, const WatchersByGroup& groups);

}  // namespace tidemark::bench
