// A steady open-loop load: the primary's latency, and each follower's lag and cost.
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {

void live_lag(Rig& rig) {
  constexpr double kWarmUpSeconds = 2;
  Report& report = rig.report;
  rig.load();
  for (NodeUnderTest* follower : rig.seed(rig.options.followers, "follower", Route::kLinkToPrimary)) {
    follower->link->set_shape(parse_link_shape(rig.options.link));
  }
  const std::vector<NodeUnderTest*> followers = rig.deployment.followers();
  rig.await_caught_up(followers);

  report.step("committing {:.0f} a second for {} s", rig.rate(), rig.options.seconds);
  rig.committer.start(rig.rate());
  rig.pass_time(kWarmUpSeconds);
  struct Start {
    const Watcher& watcher;
    Meter meter;
    uint64_t link_bytes;
  };
  std::vector<Start> starts;
  for (const NodeUnderTest* follower : followers) {
    starts.push_back({rig.watch(*follower), follower->meter(), follower->link ? follower->link->bytes() : 0});
  }
  const Meter primary_before = rig.primary().meter();
  const uint64_t first_step = rig.committer.steps();
  rig.committer.take_latencies();
  rig.pass_time(rig.options.seconds);

  const Histogram commits = rig.committer.take_latencies();
  const Meter primary = rig.primary().meter() - primary_before;
  auto yardstick = rig.yardstick(first_step, first_step + commits.count());
  report.figure("commits", "{:.0f} a second; {}", static_cast<double>(commits.count()) / primary.time,
                commits.summary());
  report.figure("primary", "{:.2f} cores, {:.1f} MB/s to disk", primary.cores(),
                primary.written_mb_per_second());
  Histogram all_lags;
  double most_mbit = 0;
  for (size_t index = 0; index < followers.size(); ++index) {
    const NodeUnderTest& follower = *followers[index];
    const Meter used = follower.meter() - starts[index].meter;
    const double bytes = follower.link
                             ? static_cast<double>(follower.link->bytes() - starts[index].link_bytes)
                             : used.fleet_bytes_received + used.fleet_bytes_sent;
    const Histogram lags = starts[index].watcher.lags(primary_before.time, now());
    all_lags.merge(lags);
    most_mbit = std::max(most_mbit, mbit_per_second(bytes, used.time));
    report.figure("lag of " + follower.name(), "{}", lags.summary());
    report.figure("cost to " + follower.name(), "{:.2f} Mbit/s, {:.2f} cores, {:.1f} MB/s to disk",
                  mbit_per_second(bytes, used.time), used.cores(), used.written_mb_per_second());
  }
  rig.committer.stop();
  const double log_mbit = mbit_per_second(static_cast<double>(yardstick.get()), primary.time);
  report.figure("yardstick", "{:.2f} Mbit/s as a compressed log", log_mbit);
  report.headline("commit_p99_ms", commits.p99_ms());
  report.headline("commit_p999_ms", commits.quantile(0.999) * 1e3);
  if (followers.empty()) return;
  report.headline("lag_p99_ms", all_lags.p99_ms());
  report.headline("mbit", most_mbit);
  report.headline("yardstick_mbit", log_mbit);
}

}  // namespace tidemark::bench
