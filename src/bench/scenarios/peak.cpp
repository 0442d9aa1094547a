// A load beyond what followers can apply, for a time: how their lag grows, and how soon it is gone.
#include <fmt/ranges.h>

#include <cmath>

#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

constexpr double kPeakCalmSeconds = 5;
constexpr double kStretchSeconds = 5;

// The longest lag of any follower, for the commits of each stretch.
std::vector<double> longest_lags(const std::vector<Watcher*>& watchers, double from, double to) {
  std::vector<double> longest;
  for (; from + kStretchSeconds / 2 < to; from += kStretchSeconds) {
    Histogram lags;
    for (const Watcher* watcher : watchers) lags.merge(watcher->lags(from, from + kStretchSeconds));
    longest.push_back(lags.quantile(1));
  }
  return longest;
}

}  // namespace

void peak(Rig& rig) {
  Report& report = rig.report;
  const Options& options = rig.options;
  rig.load();
  rig.seed(options.followers, "follower", Route::kRelay);
  const std::vector<NodeUnderTest*> followers = rig.deployment.followers();
  rig.await_caught_up(followers);
  rig.committer.start(rig.rate());
  std::vector<Watcher*> watchers;
  watchers.reserve(followers.size());
  for (const NodeUnderTest* follower : followers) watchers.push_back(&rig.watch(*follower, 0.02));
  rig.pass_time(kPeakCalmSeconds);

  report.step("committing {:.0f} a second for {} s", options.peak * rig.rate(), options.seconds);
  const Meter before = rig.primary().meter();
  rig.committer.start(options.peak * rig.rate());
  rig.committer.take_latencies();
  rig.pass_time(options.seconds);
  rig.committer.start(rig.rate());
  const double end = now();
  const Histogram commits = rig.committer.take_latencies();
  const double rate = static_cast<double>(commits.count()) / (end - before.time);
  report.figure("commits", "{:.0f} a second; {}", rate, commits.summary());

  report.step("back to {:.0f} a second", rig.rate());
  std::vector<double> seconds;
  for (const std::optional<double> each : rig.await_in_step(watchers, end))
    seconds.push_back(each.value_or(INFINITY));
  if (seconds.empty()) return;
  std::ranges::sort(seconds);
  if (std::isinf(seconds.back())) report.problem("a follower did not get in step again");
  const std::vector<double> lags = longest_lags(watchers, before.time, now() - options.hold_seconds);
  const Meter primary = rig.primary().meter() - before;
  report.figure("longest lag in each 5 s", "{:.1f}", fmt::join(lags, " "));
  report.figure("seconds to get in step", "{:.1f}", fmt::join(seconds, " "));
  report.figure("commits since", "{}", rig.committer.take_latencies().summary());
  report.figure("primary", "{:.2f} cores, and {} bodies encoded", primary.cores(), primary.bodies_encoded);
  report.headline("peak_rate", rate, 0);
  report.headline("longest_lag_s", lags.empty() ? 0 : std::ranges::max(lags), 1);
  report.headline("slowest_s", seconds.back(), 1);
  report.headline("bodies", primary.bodies_encoded, 0);
}

}  // namespace tidemark::bench
