// Finds whole cycles of a node's cleaner in its status: from the start of one pass to the start of a later
// one.
#pragma once

#include <span>

#include "bench/status_log.h"

namespace tidemark::bench {

struct CleanerCycles {
  unsigned count = 0;
  double from = 0;  // of them all
  double to = 0;
  double pages_moved = 0;  // in all of the samples
};

CleanerCycles find_cleaner_cycles(std::span<const StatusSample> samples);

}  // namespace tidemark::bench
