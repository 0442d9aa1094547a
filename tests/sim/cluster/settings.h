#pragma once

#include "node/open.h"
#include "support/sim_scheduler.h"

namespace tidemark::sim {

// The shape of a simulated fleet. The defaults are production's, but for the page size.
struct Settings {
  // Everything small and odd, each seed in its own way.
  static Settings draw(SeededRandom& random);

  Geometry geometry{512};
  size_t keys = 400;
  size_t followers = 1;
  size_t relays = 0;                                    // the first followers
  Duration commit_gap = std::chrono::milliseconds(40);  // the longest between two calls
  // Needed if a commit can fail while the next one succeeds: see History::draw_commit.
  bool guarded_commits = true;
  bool large_values = true;  // if the history draws any
  bool readers_keep_versions = true;
  SimScheduler::Timing timing{.interleaves = true};
  Duration longest_sync = std::chrono::milliseconds(1);
  double slow_disk_chance = 0;  // that a read or write makes its task wait
  StoreOptions store;
  ReplicaTuning replica{.edit_threads = 2, .rebuild_threads = 2, .deltas_in_memory = false};
  FleetTuning fleet{.workers = 2};
};

}  // namespace tidemark::sim
