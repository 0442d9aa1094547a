// Each scenario drives a rig and prints its figures. The caller concludes the rig.
#pragma once

#include "bench/rig.h"

namespace tidemark::bench {

// Half of the benchmark's own reads are cold. At its usual pace they would take half of a slow disk's
// operations.
constexpr double kSlowDiskWatchInterval = 0.05;
constexpr double kSlowDiskReadInterval = 0.005;

void catch_up(Rig& rig);
// Before anything starts. Throws if the case cannot run here.
void prepare_field(Options& options);
void field(Rig& rig);
void seed_over_link(Rig& rig);
void seed_depot(Rig& rig);
void copy_to_member(Rig& rig);
void live_lag(Rig& rig);
void peak(Rig& rig);
void commit_rate(Rig& rig);
void batch_job(Rig& rig);
void wide_commits(Rig& rig);
void reload(Rig& rig);
void refill(Rig& rig);
void restore(Rig& rig);
void slow_primary(Rig& rig);
void rejoin(Rig& rig);
void prepare_overload(Options& options);
void overload(Rig& rig);
void crash(Rig& rig);
void forwarding(Rig& rig);
void wake(Rig& rig);
void point_reads(Rig& rig);
void neighbours(Rig& rig);
void bulk_load(Rig& rig);
void import_and_export(Rig& rig);
void keep_archive(Rig& rig);
void encryption(Rig& rig);
void other_requests(Rig& rig);
void fleet(Rig& rig);
void takeover(Rig& rig);
void prepare_convoy(Options& options);
void convoy(Rig& rig);
void prepare_urgent_slice(Options& options);
void urgent_slice(Rig& rig);
void returns(Rig& rig);

// For reload and refill, while the committer is stopped. It goes in the ledger. Returns its version.
uint64_t commit_now(Rig& rig, Client& client, const workload::Batch& batch);
// A part of forwarding, which sends the workload's commits to that node.
void measure_commits_through(Rig& rig, const NodeUnderTest& follower);
// A part of other_requests.
void time_http_requests(Rig& rig, const std::string& address);

// Times `request`, which is given a count, for about a second.
template <class Request>
void time_request(Report& report, std::string_view label, Request request) {
  Histogram latencies;
  for (const double end = now() + 1; now() < end;) latencies.add(timed([&] { request(latencies.count()); }));
  report.figure(label, "{}", latencies.summary());
}

// Runs a link by itself until SIGTERM or SIGINT.
void serve_link(const Options& options, Report& report);

}  // namespace tidemark::bench
