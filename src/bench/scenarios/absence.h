// A follower behind a link leaves, and gets back in step with a primary at full load.
#pragma once

#include "bench/rig.h"

namespace tidemark::bench {

struct Ship {
  NodeUnderTest& node;
  Watcher& watcher;
  ReadTimer& reads;
};

struct Latencies {
  Histogram commits;
  Histogram reads;
};

struct Arrival {
  double seconds = 0;  // until it was in step, or until the run gave up
  double bytes = 0;
  Latencies meanwhile;
  double peak_directory_bytes = 0;
};

// Call at the moment that the ship's link or process comes up.
Arrival await_arrival(Rig& rig, const NodeUnderTest& ship, Watcher& watcher, ReadTimer& reads);
// Call with the load stopped and the ship caught up. It returns after the hold, with the load running.
Arrival leave_and_return(Rig& rig, const Ship& watched, const std::vector<Watcher*>& depots,
                         Histogram calm_commits);

}  // namespace tidemark::bench
