#include "bench/scenarios/fleet_phase.h"

namespace tidemark::bench {
namespace {

// Returns the group's lags.
Histogram report_group(Report& report, const Phase& phase, const std::string& group,
                       const std::vector<Watcher*>& watchers) {
  Histogram lags;
  Histogram longest_lags;
  Histogram in_step;
  Histogram out_of_step;
  std::pair<double, std::string> worst;
  bool fell_behind = false;
  for (const Watcher* watcher : watchers) {
    const LagRecord record = watcher->record();
    const Histogram own = record.lags(phase.from, phase.to, now());
    lags.merge(own);
    longest_lags.add(own.max());
    worst = std::max(worst, {own.max(), watcher->name()});
    fell_behind |= record.first_late(phase.from - kGapSeconds, phase.to, now()).has_value();
    const auto since = record.in_step_since(phase.from, phase.to, now());
    if (!since || *since > phase.to) continue;
    in_step.add(*since - phase.from);
    if (const auto late = record.first_late(phase.from, phase.to, now())) out_of_step.add(*since - *late);
  }
  report.figure(group + " lag", "{}", lags.summary());
  report.figure("  each one's longest", "{}; worst on {}", longest_lags.summary(), worst.second);
  if (!fell_behind) {
    report.headline(fmt::format("{}.{}.lag_p99_ms", phase.name, group), lags.p99_ms(), 0);
    return lags;
  }
  report.figure("  in step after", "{} of {}: {}", in_step.count(), watchers.size(), in_step.summary());
  // For a fault that comes at an unknown time within the phase.
  report.figure("  out of step for", "{}", out_of_step.summary());
  if (in_step.count() == watchers.size()) {
    report.headline(fmt::format("{}.{}.in_step_s", phase.name, group), in_step.max());
  }
  return lags;
}

}  // namespace

void report_phase(Rig& rig, const Phase& phase, const WatchersByGroup& groups) {
  Report& report = rig.report;
  report.step("during {} ({:.0f} s)", phase.name, phase.to - phase.from);
  report.figure("commits", "{}", phase.commits.summary());
  report.headline(phase.name + ".commit_p99_ms", phase.commits.p99_ms());
  report.figure("primary's cores", "{:.2f}", phase.primary.cores());
  // A primary that was restarted meanwhile counts from zero.
  if (phase.primary.fleet_bytes_sent >= 0) {
    report.figure("primary sent", "{:.1f} Mbit/s",
                  mbit_per_second(phase.primary.fleet_bytes_sent, phase.primary.time));
  }
  Histogram lags;
  for (const auto& [group, watchers] : groups) lags.merge(report_group(report, phase, group, watchers));
  report.figure("whole fleet's lag", "{}", lags.summary());
}

}  // namespace tidemark::bench
