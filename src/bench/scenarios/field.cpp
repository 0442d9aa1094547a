// The user's proportions: far more data than memory, and a follower with two cores and a slow disk. `field`
// sets that up step by step, and `real-size` by short cuts.
#include "bench/cleaner_cycles.h"
#include "bench/kept.h"
#include "bench/room.h"
#include "bench/scan.h"
#include "bench/scenarios/absence.h"
#include "bench/scenarios/field_set_up.h"
#include "bench/scenarios/scenarios.h"
#include "bench/time_table.h"

namespace tidemark::bench {
namespace {

constexpr size_t kScansAtOnce = 16;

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

class FieldCase {
 public:
  explicit FieldCase(Rig& rig)
      : rig_(rig),
        options_(rig.options),
        report_(rig.report),
        recalled_(is_kept(options_)),
        node_(recalled_ ? recall_field(rig) : set_up_field(rig)),
        reads_(node_.endpoint, rig.ledger, kSlowDiskReadInterval),
        ship_{node_, rig.watch(node_, kSlowDiskWatchInterval), reads_} {}

  void run() {
    if (!recalled_) warm_up();
    if (wants("return") || !options_.kept.empty()) leave_and_return();
    if (wants("following")) measure_following();
    sizes_.emplace_back("ship_size", directory_bytes(node_.directory));
    sizes_.emplace_back("primary_size", directory_bytes(rig_.primary().directory));
    if (wants("cold")) switch_off();
    for (const bool power_loss : {false, true}) {
      if (wants("restarts")) restart_follower(power_loss);
    }
    for (const bool power_loss : {false, true}) {
      if (wants("primary-restarts")) restart_primary(power_loss);
    }
    rig_.committer.stop();
    lift_limits();
    report_memory(rig_);
    if (wants("space")) report_space(rig_, sizes_);
    rig_.await_caught_up({&node_});
  }

 private:
  // After a failure the follower is in no state for the next part.
  [[nodiscard]] bool wants(std::string_view part) const {
    return !report_.failed() && std::ranges::find(options_.parts, part) != options_.parts.end();
  }

  void impose_limits() {
    const DiskSpeed slow{options_.disk_iops, options_.disk_mb_per_second * 1'000'000};
    node_.computer->limit_disk(slow);
    rig_.primary().computer->limit_disk(
        {options_.primary_disk_iops, options_.primary_disk_iops == 0 ? 0 : slow.bytes_per_second});
    node_.link->set_shape(parse_link_shape(options_.link));
  }

  void lift_limits() {
    for (const NodeUnderTest& each : rig_.deployment.nodes()) each.computer->limit_disk({});
    node_.link->set_shape({});
  }

  // Ends with the load stopped.
  void catch_up_freely() {
    rig_.committer.stop();
    lift_limits();
    rig_.await_caught_up({&node_});
    impose_limits();
  }

  void end_set_up() {
    report_.step("set up");
    report_.headline("set_up_s", now(), 0);
  }

  void warm_up() {
    const double seconds =
        options_.warm_seconds + options_.follow_shifts * rig_.shift_commits() / rig_.rate();
    report_.step("following for {:.0f} s at {:.0f} commits a second; figures for the second half", seconds,
                 rig_.rate());
    if (options_.shortcuts)
      report_.shortcut(fmt::format("the follower had followed for only {:.0f} s", seconds));
    impose_limits();
    rig_.committer.start(rig_.rate());
    rig_.pass_time(seconds / 2);
    usual_reads_ = measure_stretch("before.", [&] { rig_.pass_time(seconds / 2); });
    end_memory_phase(rig_, "before");
    if (!wants("return") && options_.kept.empty()) end_set_up();
  }

  // Measures the full load for as long as `wait` takes, and returns the follower's read latencies.
  Histogram measure_stretch(const std::string& phase, const std::function<void()>& wait) {
    const Meter follower_before = node_.meter();
    const Meter primary_before = rig_.primary().meter();
    reads_.take_latencies();
    rig_.committer.take_latencies();
    wait();
    const Meter follower = node_.meter() - follower_before;
    const Meter primary = rig_.primary().meter() - primary_before;
    const Histogram reads = reads_.take_latencies();
    rig_.committer.await_those_due();
    const Histogram commits = rig_.committer.take_latencies();
    const Histogram lags = ship_.watcher.lags(follower_before.time, follower_before.time + follower.time);

    report_.figure("lag", "{}", lags.summary());
    report_.headline(phase + "lag_p99_ms", lags.p99_ms(), 0);
    report_.figure("reads", "{}", reads.summary());
    report_.figure("commits", "{}", commits.summary());
    headline_latencies(phase, {commits, reads});
    report_.headline(phase + "commit_max_ms", commits.max() * 1e3, 0);
    report_cost(report_, phase, node_, follower);
    report_cost(report_, phase, rig_.primary(), primary);
    const double pages = primary.page_bytes_written / kMb / primary.time;
    const double rest = primary.device.written_bytes / kMb / primary.time - pages;
    report_.figure("primary's writes", "pages {:.1f} MB/s by its own count; log and the rest {:.1f} MB/s",
                   pages, rest);
    report_.headline(phase + "primary_pages_mb_s", pages);
    return reads;
  }

  void headline_latencies(const std::string& phase, const Latencies& latencies) {
    report_.headline(phase + "read_p99_ms", latencies.reads.p99_ms(), 1);
    report_.headline(phase + "commit_p99_ms", latencies.commits.p99_ms(), 1);
  }

  // Call at the moment that the follower's link or process comes up. Also returns the link's limit.
  std::pair<Arrival, double> time_comeback(bool restarted) {
    const double start = now();
    Activity activity(node_, rig_.primary(), kActivityInterval);
    const Arrival arrival = await_arrival(rig_, ship_);
    activity.stop();
    return {arrival,
            print_comeback(report_, options_, activity,
                           {start, restarted ? arrival.serving : std::nullopt, start + arrival.seconds,
                            arrival.in_step, rig_.timeline.version_at(start)})};
  }

  // The same, with a table for each life of the follower.
  std::pair<Arrival, double> time_interrupted_comeback() {
    const double start = now();
    const uint64_t link_before = node_.link->bytes();
    rig_.committer.take_latencies();
    Activity activity(node_, rig_.primary(), kActivityInterval);
    const auto reported = [&] { return activity.status().at(now()); };
    rig_.wait_until(options_.give_up_seconds, "half of a delta", [&] {
      return reported().transfer_permille >= 500 && reported().transfer_bytes >= kLeastBodyBytes;
    });
    activity.stop();
    const Latencies first_half{rig_.committer.take_latencies(), reads_.take_latencies()};
    node_.kill();
    const double killed = now();
    const auto first_bytes = static_cast<double>(node_.link->bytes() - link_before);
    print_time_table(activity, start, {{"Killed", killed}});
    report_.step("{} was killed with {:.0f} MB of its delta, and starts at once", node_.name(),
                 reported().transfer_bytes / kMb);
    report_.headline("killed_at_s", killed - start);
    node_.start();
    auto [arrival, link_seconds] = time_comeback(true);
    arrival.seconds += killed - start;
    arrival.bytes += first_bytes;
    arrival.meanwhile.commits.merge(first_half.commits);
    arrival.meanwhile.reads.merge(first_half.reads);
    return {arrival, link_seconds};
  }

  void leave_and_return() {
    Absence absence(rig_, ship_);
    if (!recalled_) {
      // A follower that has fallen behind must not be away for more than was asked.
      catch_up_freely();
      lift_limits();
      if (options_.from_backup) replace_by_a_backup(rig_, node_);
      absence.leave({});
      end_memory_phase(rig_, "absence");
      end_absence_set_up(rig_, node_);
    }
    if (!wants("return")) {
      node_.link->set_state(LinkState::kUp);
      if (!node_.process) node_.start();
      catch_up_freely();
      rig_.committer.start(rig_.rate());
      return end_set_up();
    }
    impose_limits();
    const Histogram calm_commits = absence.lead_in().value_or(Histogram());
    end_memory_phase(rig_, "lead_in");
    end_set_up();
    absence.come_back();
    const auto [arrival, link_seconds] =
        options_.kill_halfway ? time_interrupted_comeback() : time_comeback(options_.away == "kill");
    absence.report(arrival, calm_commits);
    report_.headline("link_s", link_seconds);
    headline_latencies("return.", arrival.meanwhile);
    report_.headline("calm_commit_p99_ms", calm_commits.p99_ms(), 1);
    if (usual_reads_.count() > 0)
      report_.headline("read_p99_ratio", arrival.meanwhile.reads.p99_ms() / usual_reads_.p99_ms());
    report_.headline("catch_up_commit_max_ms", arrival.meanwhile.commits.max() * 1e3, 0);
    sizes_.emplace_back("ship_peak_size", absence.peak_directory_bytes());
    end_memory_phase(rig_, "return");
  }

  void measure_following() {
    const double longest = std::max(options_.seconds, options_.cycle_seconds);
    report_.step("following for {:.0f} s{}", options_.seconds,
                 longest > options_.seconds
                     ? fmt::format(", or up to {:.0f} for a whole cycle of the cleaner", longest)
                     : "");
    const double start = now();
    Activity activity(node_, rig_.primary(), kActivityInterval);
    const auto cycles_so_far = [&] { return find_cleaner_cycles(activity.status().between(start, now())); };
    measure_stretch("", [&] {
      rig_.pass_time(options_.seconds);
      while (now() < start + longest && cycles_so_far().count == 0) rig_.pass_time(1);
    });
    activity.stop();
    const double end = now();
    if (ship_.watcher.record().first_late(start, end, end))
      report_.problem(fmt::format("{} did not stay in step", node_.name()));

    const CleanerCycles cycles = cycles_so_far();
    const bool whole = cycles.count > 0;
    const double from = whole ? cycles.from : start;
    const double to = whole ? cycles.to : end;
    print_time_table(activity, from, {{"Following", to}});
    if (whole) {
      report_.figure("the cleaner", "that is over {} of its whole cycles", cycles.count);
    } else {
      report_.figure("the cleaner", "that is NOT over a whole cycle; it moved {:.0f} pages",
                     cycles.pages_moved);
    }
    const Stretch used = activity.between(from, to);
    report_.headline("following_cores", used.follower_cpu_seconds / used.seconds);
    report_.headline("cleaner", whole ? "whole_cycle" : cycles.pages_moved > 0 ? "part_of_a_cycle" : "idle");
    end_memory_phase(rig_, "following");
  }

  static void crash(NodeUnderTest& node, bool power_loss) { power_loss ? node.lose_power() : node.kill(); }

  // Its watcher would see it come back at an older version.
  void start_follower_again(const std::string& serves_figure, const std::string& in_step_figure,
                            const std::string& phase) {
    const double started = now();
    node_.start();
    const auto [arrival, link_seconds] = time_comeback(true);
    const double serves = arrival.serving.value_or(started + arrival.seconds) - started;
    report_.figure("serves after", "{:.2f} s", serves);
    report_.figure("reads, catching up", "{}", arrival.meanwhile.reads.summary());
    report_.figure("commits, catching up", "{}", arrival.meanwhile.commits.summary());
    report_.headline(serves_figure, serves);
    report_.headline(in_step_figure, arrival.seconds);
    report_.headline(phase + "link_s", link_seconds);
    headline_latencies(phase, arrival.meanwhile);
  }

  void switch_off() {
    report_.step("{} loses power for {:.0f} s", node_.name(), options_.off_seconds);
    node_.lose_power();
    rig_.pass_time(options_.off_seconds);
    report_.step("{} starts, with cold caches", node_.name());
    start_follower_again("cold_serves_s", "cold_s", "cold.");
    end_memory_phase(rig_, "cold");
  }

  void restart_follower(bool power_loss) {
    rig_.pass_time(options_.restart_gap_seconds);
    report_.step("{} {}, and starts at once", node_.name(), power_loss ? "loses power" : "is killed");
    crash(node_, power_loss);
    const std::string cause = power_loss ? "power_loss" : "kill";
    start_follower_again(fmt::format("ship_{}_s", cause), fmt::format("ship_{}_in_step_s", cause),
                         cause + ".");
    end_memory_phase(rig_, cause);
  }

  void restart_primary(bool power_loss) {
    NodeUnderTest& primary = rig_.primary();
    rig_.pass_time(options_.restart_gap_seconds);
    report_.step("the primary {}, and starts at once", power_loss ? "loses power" : "is killed");
    // Commits without IDs cannot be sent again. The node has no time to make use of the pause.
    rig_.committer.stop();
    const std::optional<uint64_t> shown = primary.version();
    crash(primary, power_loss);
    const double seconds = timed([&] {
      primary.start();
      primary.await_serving(options_.give_up_seconds);
    });
    report_.figure("serves after", "{:.2f} s", seconds);
    report_.headline(power_loss ? "primary_power_loss_s" : "primary_kill_s", seconds);
    if (primary.version() < shown) report_.problem("the primary came back at an older version");
    end_memory_phase(rig_, power_loss ? "primary_power_loss" : "primary_kill");
    rig_.committer.connect_again();
    rig_.committer.start(rig_.rate());
  }

  Rig& rig_;
  const Options& options_;
  Report& report_;
  const bool recalled_;
  NodeUnderTest& node_;
  ReadTimer reads_;
  const Ship ship_;
  Histogram usual_reads_;
  std::vector<std::pair<std::string, double>> sizes_;
};

}  // namespace

void prepare_field(Options& options) {
  // A return may take a few seconds for each GB.
  if (options.give_up_seconds == 0)
    options.give_up_seconds =
        120 + static_cast<double>(options.trace.size_mb) / 100 * std::sqrt(std::max(1.0, options.shifts));
  if (options.from_backup) options.away = "kill";
  fit_to_machine(options);
}

void field(Rig& rig) { FieldCase(rig).run(); }

}  // namespace tidemark::bench
