// Each scenario drives a rig and prints its figures. The caller concludes the rig.
#pragma once

#include "bench/rig.h"

namespace tidemark::bench {

void catch_up(Rig& rig);
void seed_over_link(Rig& rig);
void live_lag(Rig& rig);
void commit_rate(Rig& rig);
void point_reads(Rig& rig);
void neighbours(Rig& rig);
void bulk_load(Rig& rig);
void import_and_export(Rig& rig);
void other_requests(Rig& rig);
void fleet(Rig& rig);

// Runs a link by itself until SIGTERM or SIGINT.
void serve_link(const Options& options, Report& report);

constexpr double mbit_per_second(double bytes, double seconds) { return bytes * 8 / 1e6 / seconds; }

}  // namespace tidemark::bench
