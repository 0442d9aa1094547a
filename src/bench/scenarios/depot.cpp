// An empty follower with two cores and a slow disk is seeded over a fast link, by a primary at full load.
#include "bench/scenarios/absence.h"
#include "bench/scenarios/field_set_up.h"
#include "bench/scenarios/scenarios.h"
#include "bench/time_table.h"

namespace tidemark::bench {

void seed_depot(Rig& rig) {
  constexpr double kLeadInSeconds = 10;
  const Options& options = rig.options;
  Report& report = rig.report;
  rig.load();
  age_nodes(rig);
  NodeUnderTest& depot = rig.deployment.add_follower("depot", Route::kLinkToPrimary);
  describe_computers(rig);
  depot.computer->limit_disk({options.disk_iops, options.disk_mb_per_second * 1'000'000});
  depot.link->set_shape(parse_link_shape(options.link));
  rig.committer.start(rig.rate());
  rig.committer.take_latencies();
  rig.pass_time(kLeadInSeconds);
  const Histogram calm_commits = rig.committer.take_latencies();
  ReadTimer reads(depot.endpoint, rig.ledger, kSlowDiskReadInterval);
  const Ship watched{depot, rig.watch(depot, kSlowDiskWatchInterval), reads};

  report.step("{} starts empty on a {} link, with the primary at full load", depot.name(), options.link);
  const DeviceTraffic before = depot.computer->disk().traffic();
  depot.start();
  const double start = now();
  Activity activity(depot, rig.primary(), kActivityInterval);
  const Arrival arrival = await_arrival(rig, watched);
  activity.stop();
  const double link_seconds = print_comeback(report, options, activity,
                                             {.start = start,
                                              .end = start + arrival.seconds,
                                              .in_step = arrival.in_step,
                                              .missed_version = rig.timeline.version_at(start)});
  report.figure("commits, before", "{}", calm_commits.summary());
  report.figure("commits, meanwhile", "{}", arrival.meanwhile.commits.summary());
  headline_arrival(report, arrival);
  report.headline("link_s", link_seconds);
  report.headline("written_mb", (depot.computer->disk().traffic() - before).written_bytes / kMb, 0);
  report.headline("directory_mb", directory_bytes(depot.directory) / kMb, 0);
  report.headline("commit_p99_ms", arrival.meanwhile.commits.p99_ms(), 1);
  report.headline("calm_commit_p99_ms", calm_commits.p99_ms(), 1);
  report_memory(rig);
  depot.computer->limit_disk({});
}

}  // namespace tidemark::bench
