// How much memory and disk the field case needs, and whether this machine has them.
#pragma once

#include "bench/options.h"

namespace tidemark::bench {

struct NodeRoom {
  double cache_mib = 0;       // 0 for the node's default
  uint64_t memory_bytes = 0;  // 0 for no cap
  uint64_t disk_bytes = 0;
};

NodeRoom room_for_node(const Options& options, bool primary);

// Makes the disks of a primary and one follower smaller if need be. Throws kInvalid if they cannot fit.
void fit_to_machine(Options& options);
// The same for the disks of the nodes that this machine has, among several.
void fit_to_own_machine(Options& options);

}  // namespace tidemark::bench
