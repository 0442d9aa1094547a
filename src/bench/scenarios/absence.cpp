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

void commit_while_away(Rig& rig, uint64_t commits, const std::vector<Watcher*>& depots) {
  const double start = now();
  rig.committer.take_latencies();
  if (rig.options.paced) {
    rig.committer.start(rig.rate(), commits);
    rig.committer.finish();
  } else {
    rig.hurry(commits);
  }
  rig.report.figure("missed", "{} commits, at {:.0f} a second", commits,
                    static_cast<double>(commits) / (now() - start));
  if (!rig.options.paced) return;
  rig.report.figure("commit latency", "{}", rig.committer.take_latencies().summary());
  for (const Watcher* depot : depots) {
    rig.report.figure("lag of " + depot->name(), "{}", depot->lags(start, now()).summary());
  }
}

}  // namespace

Arrival await_arrival(Rig& rig, const Ship& watched) {
  const auto& [ship, watcher, reads] = watched;
  const double start = now();
  ByteHistory history(*ship.link);
  rig.committer.take_latencies();
  reads.take_latencies();
  Arrival arrival;
  if (await(rig.options.give_up_seconds, [&] { return ship.version().has_value(); })) arrival.serving = now();
  await(start + rig.options.give_up_seconds - now(), [&] {
    rig.check_health();
    return watcher.in_step_since(start, now()).has_value();
  });
  arrival.meanwhile.reads = reads.take_latencies();
  rig.committer.await_those_due();
  arrival.meanwhile.commits = rig.committer.take_latencies();
  const std::optional<double> seconds = rig.await_in_step({&watcher}, start).front();
  arrival.in_step = seconds.has_value();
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
  return arrival;
}

void headline_arrival(Report& report, const Arrival& arrival) {
  report.headline("in_step", arrival.in_step ? 1 : 0, 0);
  report.headline("seconds", arrival.seconds);
  report.headline("mb", arrival.bytes / kMb);
}

uint64_t Absence::lead_in_commits() const {
  return std::min(static_cast<uint64_t>(rig_.options.lead_in_seconds * rig_.rate()), rig_.commits_away());
}

void Absence::leave(const std::vector<Watcher*>& depots) {
  const Options& options = rig_.options;
  NodeUnderTest& ship = watched_.node;
  rig_.report.step("{} goes away ({})", ship.name(), options.away);
  if (options.away == "kill") {
    ship.kill();
  } else {
    ship.link->set_state(options.away == "silence" ? LinkState::kSilent : LinkState::kCut);
  }
  const uint64_t first_missed = rig_.committer.steps();
  if (!options.shortcuts) yardstick_ = rig_.yardstick(first_missed, first_missed + rig_.commits_away());
  watched_.reads.take_latencies();
  commit_while_away(rig_, rig_.commits_away() - lead_in_commits(), depots);
}

std::optional<Histogram> Absence::lead_in() {
  if (lead_in_commits() == 0) return std::nullopt;
  rig_.committer.start(rig_.rate(), lead_in_commits());
  rig_.pass_time(std::max(0.0, static_cast<double>(lead_in_commits()) / rig_.rate() - kCheckpointSeconds));
  rig_.committer.take_latencies();
  rig_.committer.finish();
  return rig_.committer.take_latencies();
}

void Absence::come_back() {
  NodeUnderTest& ship = watched_.node;
  idle_reads_ = watched_.reads.take_latencies();
  rig_.report.step("{} comes back over a {} link, with the primary at full load", ship.name(),
                   rig_.options.link);
  ship.link->set_shape(parse_link_shape(rig_.options.link));
  before_ = ship.meter();
  size_before_ = directory_bytes(ship.directory);
  size_.emplace(ship.directory);
  rig_.committer.start(rig_.rate());
  ship.link->set_state(LinkState::kUp);
  if (!ship.process) ship.start();
}

void Absence::report(const Arrival& arrival, const Histogram& calm_commits) {
  Report& report = rig_.report;
  const Meter used = watched_.node.meter() - before_;
  headline_arrival(report, arrival);
  report.figure("came back by", "{}", used.snapshots > 0 ? "snapshot" : "delta");
  if (yardstick_.valid()) {
    const auto log_bytes = static_cast<double>(yardstick_.get());
    // To be in step, a log would also have had to carry most of what was committed on the way back.
    const double later_commits = rig_.rate() * std::max(0.0, arrival.seconds - LagRecord::kInStepLag);
    const double log_bytes_in_all =
        log_bytes * (1 + later_commits / static_cast<double>(rig_.commits_away()));
    report.figure("yardstick", "{:.1f} MB as a compressed log, or {:.1f} MB with the commits made meanwhile",
                  log_bytes / kMb, log_bytes_in_all / kMb);
    report.headline("yardstick_mb", log_bytes / kMb);
    report.headline("of_yardstick", arrival.bytes / log_bytes_in_all, 3);
  }
  report.figure("reads, idle", "{}", idle_reads_.summary());
  report.figure("reads, catching up", "{}", arrival.meanwhile.reads.summary());
  report.figure("commits, before", "{}", calm_commits.summary());
  report.figure("commits, catching up", "{}", arrival.meanwhile.commits.summary());
  report.figure("ship's directory", "{:.0f} MB before, {:.0f} MB at most", size_before_ / kMb,
                peak_directory_bytes() / kMb);
  report.headline("snapshots", used.snapshots, 0);
}

}  // namespace tidemark::bench
