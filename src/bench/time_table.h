// Prints where a follower's time went, as a Markdown table with a row for each phase.
#pragma once

#include "bench/activity.h"
#include "bench/options.h"
#include "bench/report.h"

namespace tidemark::bench {

struct PhaseEnd {
  std::string name;
  double time;
};

// Each phase begins where the one before it ended, and the first at `start`.
void print_time_table(const Activity& activity, double start, const std::vector<PhaseEnd>& phases);

struct Comeback {
  double start;
  std::optional<double> serving;  // since when, if it had to start
  double end;
  bool in_step;             // by then
  uint64_t missed_version;  // the primary's at the start
};

// Prints its phases, and the least time that the link, the cores and the disk each need for what they did.
// Returns the link's, or 0 if that has no limit.
double print_comeback(Report& report, const Options& options, const Activity& activity, Comeback comeback);

}  // namespace tidemark::bench
