// The main sizes and intervals of the fleet's logic. The defaults suit production; a simulation shrinks them.
#pragma once

#include <chrono>
#include <cstdint>

#include "fleet/plan/costs.h"
#include "io/environment.h"

namespace tidemark {

struct FleetTuning {
  using Millis = std::chrono::milliseconds;

  // Links
  Duration tick = Millis(100);            // how often timeouts are looked at
  Duration heartbeat = Millis(250);       // between a source's pulses
  Duration silence_limit = Millis(1500);  // plus four round trips: then a follower looks for another source
  Duration drop_limit = Millis(20'000);   // for a call that gets no further
  Duration stall_limit =
      Millis(90'000);             // a silent link is closed after this long; a satellite's can stall for 70 s
  Duration redial = Millis(200);  // after a failed dial; twice this while one is unanswered
  Duration report_interval = Millis(1000);  // of status up the tree
  Duration excuse_interval = Millis(1000);  // between a source's words that data is being made
  Duration absent_after = Millis(10'000);
  Duration in_step_lag = Millis(2000);
  Duration roll_call = Millis(1000);        // the most that a starting primary waits to hear of a promotion
  Duration hand_over_limit = Millis(5000);  // how long a stopping primary waits for its followers
  Duration finish_limit = Millis(20'000);   // and a stopping follower for what has arrived of a body

  // A follower whose clock falls this far behind the primary's, beyond drift, may have been resumed from an
  // image.
  Duration least_lost_time = Millis(2000);
  // A fifth of the time that it has counted. Two clocks that chrony slews in opposite ways differ by 18.2%.
  unsigned drift_one_in = 5;

  // Live steps
  size_t step_bytes = size_t{4} << 20;  // a larger change, unpacked, travels as a body
  size_t ring_bytes = size_t{8} << 20;  // of recent steps
  Duration ring_reach = Millis(4000);   // a follower that is further behind may get a body
  Duration ring_keep = Millis(20'000);  // for followers that may come
  size_t backlog_bytes = 0;  // of steps that followers have yet to be sent; 0: an eighth of the cache
  Duration patch_keep = Millis(600'000);  // how far back the primary can make a blind delta
  unsigned caches_for_patches = 3;  // a follower takes leaf patches once it stores this many times its cache

  // Bodies
  size_t chunk_bytes = size_t{1} << 20;   // of a chunk before packing
  size_t piece_bytes = size_t{64} << 10;  // the largest frame of a body
  size_t window_bytes = size_t{8} << 20;  // the most that is sent, and neither applied nor in a file
  Duration inbox_sync = Millis(2000);     // what a power loss may cost of that file
  Duration encode_lead = Millis(200);     // the next body begins this long before the link would fall idle
  uint64_t spool_budget_bytes = 0;        // 0: the size of the tree, and at least 64 MiB
  uint64_t memory_bytes = 0;              // for all that a source keeps to send; 0: by its role and its cache
  Duration spool_linger = Millis(15'000);  // for followers that may yet share it
  Duration spool_keep = Millis(600'000);   // for a follower that was cut off part way
  unsigned max_encoders = 4;               // long bodies that links are waiting for, and as many short ones

  CostModel costs;

  // Tree
  unsigned max_children = 8;  // beyond this, newcomers are sent to a relay further down, if there is one
  unsigned workers = 0;       // threads that encode and pack; 0: by its role and its cores
};

}  // namespace tidemark
