// The user's proportions: far more data than memory, and a follower with two cores and a slow disk.
#include <csignal>

#include "bench/scan.h"
#include "bench/scenarios/absence.h"
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

// Half of the benchmark's own reads are cold. At its usual pace they would take half of the disk's
// operations.
constexpr double kWatchInterval = 0.05;
constexpr double kReadInterval = 0.005;
constexpr size_t kScansAtOnce = 16;

// What both nodes have done so far.
struct Tally {
  explicit Tally(Rig& rig, const NodeUnderTest& ship)
      : primary(rig.primary().meter()), follower(ship.meter()) {}

  Meter primary;
  Meter follower;
};

void report_cost(Report& report, const std::string& phase, const NodeUnderTest& node, const Meter& used) {
  const DeviceTraffic& disk = used.device;
  report.figure(node.group,
                "{:.2f} cores; device: {:.1f} MB/s in {:.0f} writes/s, {:.1f} MB/s in {:.0f} reads/s",
                used.cores(), disk.written_bytes / kMb / used.time, disk.writes / used.time,
                disk.read_bytes / kMb / used.time, disk.reads / used.time);
  report.headline(fmt::format("{}{}_cores", phase, node.group), used.cores());
  report.headline(fmt::format("{}{}_write_mb_s", phase, node.group), disk.written_bytes / kMb / used.time);
  report.headline(fmt::format("{}{}_writes_s", phase, node.group), disk.writes / used.time, 0);
  report.headline(fmt::format("{}{}_reads_s", phase, node.group), disk.reads / used.time, 0);
}

// Measures a stretch at full load, and returns the follower's read latencies.
Histogram measure_following(Rig& rig, const Ship& ship, const std::string& phase, double seconds) {
  Report& report = rig.report;
  const Tally before(rig, ship.node);
  ship.reads.take_latencies();
  rig.committer.take_latencies();
  rig.pass_time(seconds);
  const Tally after(rig, ship.node);
  const Histogram reads = ship.reads.take_latencies();
  rig.committer.await_those_due();
  const Histogram commits = rig.committer.take_latencies();
  const Histogram lags = ship.watcher.lags(before.follower.time, after.follower.time);

  report.figure("lag", "{}", lags.summary());
  report.headline(phase + "lag_p99_ms", lags.p99_ms(), 0);
  report.figure("reads", "{}", reads.summary());
  report.figure("commits", "{}", commits.summary());
  report.headline(phase + "commit_max_ms", commits.max() * 1e3, 0);
  report_cost(report, phase, ship.node, after.follower - before.follower);
  const Meter primary = after.primary - before.primary;
  report_cost(report, phase, rig.primary(), primary);
  const double pages = primary.page_bytes_written / kMb / primary.time;
  const double rest = primary.device.written_bytes / kMb / primary.time - pages;
  report.figure("primary's writes", "pages {:.1f} MB/s by its own count; log and the rest {:.1f} MB/s", pages,
                rest);
  report.headline(phase + "primary_pages_mb_s", pages);
  return reads;
}

// The disk is slowed only afterwards, to save time.
void age(Rig& rig, NodeUnderTest& ship) {
  const auto commits = static_cast<uint64_t>(rig.options.age_shifts * rig.shift_commits());
  if (commits == 0) return;
  rig.report.step("ageing both nodes: {} commits, as fast as the primary takes them", commits);
  rig.committer.start(Committer::kFlatOut, commits);
  rig.committer.finish();
  rig.await_caught_up({&ship});
}

void time_restart(Rig& rig, NodeUnderTest& node, const Ship& ship, bool power_loss) {
  const bool is_primary = &node == &rig.primary();
  rig.pass_time(rig.options.restart_gap_seconds);
  // Commits without IDs cannot be sent again. The node has no time to make use of the pause.
  if (is_primary) rig.committer.stop();
  const std::optional<uint64_t> shown = node.version();
  if (power_loss) {
    node.process->signal(SIGSTOP);
    node.computer->disk().cut_power();
  }
  node.kill();
  if (power_loss) node.computer->disk().remount();
  const double started = now();
  const double seconds = timed([&] {
    node.start();
    node.await_serving(rig.options.give_up_seconds);
  });
  const std::string cause = power_loss ? "power_loss" : "kill";
  rig.report.figure(fmt::format("{} after {}", node.group, cause), "serves in {:.2f} s", seconds);
  rig.report.headline(fmt::format("{}_{}_s", node.group, cause), seconds);
  if (node.version() < shown)
    rig.report.problem(fmt::format("{} came back at an older version", node.name()));
  if (is_primary) {
    rig.committer.connect_again();
    rig.committer.start(rig.rate());
    return;
  }
  // Its cache is cold, and the next restart is to find it following as usual.
  const double serving = now();
  const auto in_step = [&] { return ship.watcher.in_step_since(serving, now()).has_value(); };
  if (await(rig.options.give_up_seconds, in_step)) {
    rig.report.figure("", "in step after {:.1f} s", now() - started);
    rig.report.headline(fmt::format("{}_{}_in_step_s", node.group, cause), now() - started);
  } else {
    rig.report.problem(fmt::format("{} is not in step after its restart", node.name()));
  }
}

double live_bytes(Rig& rig) {
  std::vector<Ledger::Key> keys = rig.ledger.keys();
  std::ranges::sort(keys, {}, &Ledger::Key::bytes);
  const auto bound = [&](size_t part) {
    return part % kScansAtOnce == 0 ? Bytes() : keys.at(part * keys.size() / kScansAtOnce).bytes;
  };
  std::vector<std::future<double>> parts;
  for (size_t part = 0; part < kScansAtOnce; ++part) {
    parts.push_back(std::async(std::launch::async, [&, part] {
      Client client = rig.primary().endpoint.connect();
      return Scan(Scan::kLargeLimit, bound(part), bound(part + 1)).finish(client).bytes();
    }));
  }
  double bytes = 0;
  for (auto& part : parts) bytes += part.get();
  return bytes;
}

void report_space(Rig& rig, const std::vector<std::pair<std::string, double>>& sizes) {
  rig.report.step("adding up the keys and values");
  const double live = live_bytes(rig);
  for (const auto& [name, bytes] : sizes) {
    rig.report.figure(name, "{:.0f} MB, {:.2f} times the {:.0f} MB of keys and values", bytes / kMb,
                      bytes / live, live / kMb);
    rig.report.headline(name, bytes / live);
  }
}

}  // namespace

void field(Rig& rig) {
  const Options& options = rig.options;
  Report& report = rig.report;
  rig.load();
  NodeUnderTest& node = *rig.seed(1, "ship", Route::kLinkToPrimary).front();
  age(rig, node);
  ReadTimer reads(node.endpoint, rig.ledger, kReadInterval);
  const Ship ship{node, rig.watch(node, kWatchInterval), reads};
  const DiskSpeed slow{options.disk_iops, options.disk_mb_per_second * 1'000'000};
  node.computer->limit_disk(slow);
  rig.primary().computer->limit_disk(
      {options.primary_disk_iops, options.primary_disk_iops == 0 ? 0 : slow.bytes_per_second});
  node.link->set_shape(parse_link_shape(options.link));

  const double following = options.follow_shifts * rig.shift_commits() / rig.rate();
  report.step("following for {:.0f} s at {:.0f} commits a second; figures for the second half", following,
              rig.rate());
  rig.committer.start(rig.rate());
  rig.pass_time(following / 2);
  const Histogram usual_reads = measure_following(rig, ship, "before.", following / 2);

  std::vector<std::pair<std::string, double>> sizes;
  if (options.shifts > 0) {
    rig.committer.stop();
    // A follower that has fallen behind must not be away for more than was asked.
    node.computer->limit_disk({});
    rig.await_caught_up({&node});
    node.computer->limit_disk(slow);
    const Arrival back = leave_and_return(rig, ship, {}, {});
    report.headline("read_p99_ratio", back.meanwhile.reads.p99_ms() / usual_reads.p99_ms());
    report.headline("catch_up_commit_max_ms", back.meanwhile.commits.max() * 1e3, 0);
    report.step("following for {} s more", options.seconds);
    const double held_from = now();
    measure_following(rig, ship, "", options.seconds);
    if (ship.watcher.record().first_late(held_from, now(), now()))
      report.problem(fmt::format("{} did not stay in step", node.name()));
    sizes.emplace_back("ship_peak_size", back.peak_directory_bytes);
  }
  sizes.emplace_back("ship_size", directory_bytes(node.directory));
  sizes.emplace_back("primary_size", directory_bytes(rig.primary().directory));

  if (options.restart_gap_seconds > 0) {
    report.step("timing restarts, each after {} s at full load", options.restart_gap_seconds);
    for (NodeUnderTest* victim : {&node, &rig.primary()}) {
      for (const bool power_loss : {false, true}) time_restart(rig, *victim, ship, power_loss);
    }
  }
  rig.committer.stop();
  for (const NodeUnderTest& each : rig.deployment.nodes()) each.computer->limit_disk({});
  node.link->set_shape({});
  report_space(rig, sizes);
  rig.await_caught_up({&node});
}

}  // namespace tidemark::bench
