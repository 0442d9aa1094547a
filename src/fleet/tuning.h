// Every size and interval of the fleet's logic. The defaults suit production; a simulation shrinks them.
#pragma once

#include <chrono>
#include <cstdint>

#include "io/environment.h"

namespace tidemark {

struct FleetTuning {
  using Millis = std::chrono::milliseconds;

  // Links
  Duration tick = Millis(50);               // how often timeouts are looked at
  Duration heartbeat = Millis(250);         // the longest that either end of a link stays silent
  Duration silence_limit = Millis(1500);    // plus four round trips: then a follower looks for another source
  Duration drop_limit = Millis(20'000);     // a silent link is closed after this long
  Duration redial = Millis(250);            // between overlapping dials, with jitter
  Duration report_interval = Millis(1000);  // of status up the tree
  Duration absent_after = Millis(10'000);

  // Bodies
  size_t chunk_bytes = size_t{1} << 20;   // of a chunk before compression
  size_t piece_bytes = size_t{64} << 10;  // the largest frame of a body
  size_t window_bytes = size_t{8} << 20;  // the most that is sent and not yet applied
  size_t step_bytes = size_t{4} << 20;    // a body up to this size, unpacked, goes through the follower's log
  size_t ring_bytes = size_t{8} << 20;    // of recent live steps
  uint64_t spool_budget_bytes = 0;        // 0: a quarter of the data file, and at least 256 MiB
  Duration spool_keep = Millis(600'000);  // for a follower that was cut off part way
  uint64_t min_bytes_per_second = 4096;   // a slower follower's body may be evicted

  // Tree
  unsigned max_children = 8;  // beyond this, newcomers are sent to a relay further down, if there is one
  unsigned max_links = 2048;
  unsigned workers = 0;  // threads that encode and pack; 0 for as many as there are cores, up to 8
};

}  // namespace tidemark
