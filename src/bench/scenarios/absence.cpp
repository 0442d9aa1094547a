#include "bench/scenarios/absence.h"

namespace tidemark::bench {
namespace {

// Commits are slower during a checkpoint, so a fair sample spans the time from one to the next.
constexpr double kCheckpointSeconds = 20;

// A link's byte count over time, since when a follower got in step is only known later.
class ByteHistory {
 public:
  explicit ByteHistory(const Link& link)
      : thread_([this, &link, before = link.bytes()](const std::stop_token& stop) {
          for (; !stop.stop_requested(); sleep_for(0.005)) counts_.emplace_back(now(), link.bytes() - before);
        }) {}

  // Ends the recording.
  double bytes_by(double time) {
    thread_ = {};
    const auto after = std::ranges::lower_bound(counts_, time, {}, &Count::first);
    return counts_.empty() ? 0 : (after == counts_.end() ? counts_.back() : *after).second;
  }

 private:
  using Count = std::pair<double, double>;
  std::vector<Count> counts_;
  std::jthread thread_;
};

void leave(const Options& options, NodeUnderTest& ship) {
  if (options.away == "kill") {
    ship.kill();
  } else {
    ship.link->set_state(options.away == "silence" ? LinkState::kSilent : LinkState::kCut);
  }
}

// Returns the latencies of its last part.
Histogram lead_in(Rig& rig, uint64_t commits) {
  rig.committer.start(rig.rate(), commits);
  rig.pass_time(std::max(0.0, static_cast<double>(commits) / rig.rate() - kCheckpointSeconds));
  rig.committer.take_latencies();
  rig.committer.finish();
  return rig.committer.take_latencies();
}

void commit_while_away(Rig& rig, uint64_t commits, const std::vector<Watcher*>& depots) {
  const double start = now();
  rig.committer.take_latencies();
  rig.committer.start(rig.options.paced ? rig.rate() : Committer::kFlatOut, commits);
  rig.committer.finish();
  rig.report.figure("missed", "{} commits, at {:.0f} a second", commits,
                    static_cast<double>(commits) / (now() - start));
  if (!rig.options.paced) return;
  rig.report.figure("commit latency", "{}", rig.committer.take_latencies().summary());
  for (const Watcher* depot : depots) {
    rig.report.figure("lag of " + depot->name(), "{}", depot->lags(start, now()).summary());
  }
}

}  // namespace

Arrival await_arrival(Rig& rig, const NodeUnderTest& ship, Watcher& watcher, ReadTimer& reads) {
  const double start = now();
  ByteHistory history(*ship.link);
  rig.committer.take_latencies();
  reads.take_latencies();
  await(rig.options.give_up_seconds, [&] {
    ship.check_alive();
    return watcher.in_step_since(start, now()).has_value();
  });
  Arrival arrival{.meanwhile = {.reads = reads.take_latencies()}};
  rig.committer.await_those_due();
  arrival.meanwhile.commits = rig.committer.take_latencies();
  const std::optional<double> seconds = rig.await_in_step({&watcher}, start).front();
  arrival.seconds = seconds.value_or(now() - start);
  arrival.bytes = history.bytes_by(start + arrival.seconds);
  if (seconds) {
    rig.report.figure("in step after", "{:.2f} s and {:.1f} MB, and for {} s since", *seconds,
                      arrival.bytes / kMb, rig.options.hold_seconds);
    rig.report.figure("lag since", "{}", watcher.lags(start + *seconds, now()).summary());
  } else {
    rig.report.problem(fmt::format("{} is not in step after {:.0f} s and {:.1f} MB", ship.name(),
                                   arrival.seconds, arrival.bytes / kMb));
    rig.report.figure("lag meanwhile", "{}", watcher.lags(start, now()).summary());
  }
  auto info = ship.info();
  rig.report.figure("link", "{} on {} connections, {} ms, {} in 1,000 packets sent again",
                    info["link_congestion_control"], info["link_connections"], info["link_round_trip_ms"],
                    info["link_loss_permille"]);
  rig.report.headline("in_step", seconds ? 1 : 0, 0);
  rig.report.headline("seconds", arrival.seconds);
  rig.report.headline("mb", arrival.bytes / kMb);
  return arrival;
}

Arrival leave_and_return(Rig& rig, const Ship& watched, const std::vector<Watcher*>& depots,
                         Histogram calm_commits) {
  const Options& options = rig.options;
  Report& report = rig.report;
  const auto& [ship, watcher, reads] = watched;
  report.step("{} goes away ({})", ship.name(), options.away);
  leave(options, ship);
  ship.link->set_shape(parse_link_shape(options.link));
  const double size_before = directory_bytes(ship.directory);
  const uint64_t first_missed = rig.committer.steps();
  auto yardstick = rig.yardstick(first_missed, first_missed + rig.commits_away());
  reads.take_latencies();
  const auto last_commits =
      std::min(static_cast<uint64_t>(options.lead_in_seconds * rig.rate()), rig.commits_away());
  commit_while_away(rig, rig.commits_away() - last_commits, depots);
  if (last_commits > 0) calm_commits = lead_in(rig, last_commits);
  const Histogram idle_reads = reads.take_latencies();

  report.step("{} comes back over a {} link, with the primary at full load", ship.name(), options.link);
  const Meter before = ship.meter();
  const PeakSize size(ship.directory);
  rig.committer.start(rig.rate());
  ship.link->set_state(LinkState::kUp);
  if (!ship.process) ship.start();
  Arrival arrival = await_arrival(rig, ship, watcher, reads);
  arrival.peak_directory_bytes = size.bytes();

  const Meter used = ship.meter() - before;
  const auto log_bytes = static_cast<double>(yardstick.get());
  report.figure("came back by", "{}", used.snapshots > 0 ? "snapshot" : "delta");
  // To be in step, a log would also have had to carry most of what was committed on the way back.
  const double later_commits = rig.rate() * std::max(0.0, arrival.seconds - LagRecord::kInStepLag);
  const double log_bytes_in_all = log_bytes * (1 + later_commits / static_cast<double>(rig.commits_away()));
  report.figure("yardstick", "{:.1f} MB as a compressed log, or {:.1f} MB with the commits made meanwhile",
                log_bytes / kMb, log_bytes_in_all / kMb);
  report.figure("reads, idle", "{}", idle_reads.summary());
  report.figure("reads, catching up", "{}", arrival.meanwhile.reads.summary());
  report.figure("commits, before", "{}", calm_commits.summary());
  report.figure("commits, catching up", "{}", arrival.meanwhile.commits.summary());
  report.figure("ship's directory", "{:.0f} MB before, {:.0f} MB at most", size_before / kMb,
                size.bytes() / kMb);
  report.headline("yardstick_mb", log_bytes / kMb);
  report.headline("of_yardstick", arrival.bytes / log_bytes_in_all, 3);
  report.headline("snapshots", used.snapshots, 0);
  return arrival;
}

}  // namespace tidemark::bench
