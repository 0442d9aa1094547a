#include "bench/scenarios/convoy_report.h"

#include <fmt/ranges.h>

#include <ranges>

#include "bench/scenarios/own_deltas.h"
#include "bench/scenarios/return_tables.h"
#include "bench/spread.h"

namespace tidemark::bench {
namespace {

constexpr size_t kNamesListed = 8;
constexpr double kLatencyPieceSeconds = 0.5;

}  // namespace

void ConvoyReport::steady(double from, double to) {
  steady_commit_p99_ms_ = print_latencies(to).commits.p99_ms();
  report_.headline("steady.commit_p99_ms", steady_commit_p99_ms_, 1);
  Histogram lags;
  Spread cores;
  for (const Observed& follower : fleet_.followers) {
    if (follower.node->group == kSeaGroup) continue;
    lags.merge(follower.watcher->lags(from, to));
    cores.add(follower.log->cores(from, to), follower.name());
  }
  report_.figure("whole fleet's lag", "{}", lags.summary());
  report_.figure("a follower's cores", "{}", cores.summary(3));
  report_.headline("steady.lag_p99_ms", lags.p99_ms(), 0);
  report_.headline("steady.cores_median", cores.quantile(0.5), 3);
  report_.headline("steady.cores_most", cores.quantile(1), 3);
  primary_cost("steady", from, to);
  tree("steady", now());
}

// After a takeover, that is the sum of two.
void ConvoyReport::primary_cost(std::string_view stretch, double from, double to) {
  double cores = 0;
  double sent = 0;
  double by_primary = 0;
  double by_others = 0;
  for (const auto& [node, watcher, log] : fleet_.members) {
    const double bodies = log->growth(&StatusSample::bodies_encoded, from, to);
    const bool led = std::ranges::any_of(log->between(from, to), &StatusSample::is_primary);
    (led ? by_primary : by_others) += bodies;
    if (!led) continue;
    cores += log->growth(&StatusSample::cpu_seconds, from, to) / (to - from);
    sent += log->growth(&StatusSample::bytes_sent, from, to);
  }
  for (const Observed& relay : fleet_.relays())
    by_others += relay.log->growth(&StatusSample::bodies_encoded, from, to);
  report_.figure("the primary took", "{:.2f} cores, and sent {:.1f} MB or {:.1f} Mbit/s, in {:.1f} s", cores,
                 sent / kMb, mbit_per_second(sent, to - from), to - from);
  report_.figure("bodies encoded", "{} by the primary, {} by relays", by_primary, by_others);
  report_.headline(fmt::format("{}.primary_cores", stretch), cores);
  report_.headline(fmt::format("{}.primary_mb", stretch), sent / kMb, 1);
}

ConvoyReport::Latencies ConvoyReport::take_latencies(double from) {
  Latencies taken{.from = from, .commits = rig_.committer.take_latencies()};
  for (const Observed& follower : fleet_.followers) {
    const Histogram reads = follower.watcher->take_read_latencies();
    if (follower.is_ship()) taken.ships_reads.merge(reads);
    if (is_bystander(follower)) taken.relays_reads.merge(reads);
  }
  return taken;
}

void ConvoyReport::record_latencies() {
  take_latencies(0);
  latencies_.clear();
  recorder_ = std::jthread([this](const std::stop_token& stop) {
    for (double from = now(); !stop.stop_requested(); from = now()) {
      await(kLatencyPieceSeconds, [&] { return stop.stop_requested(); }, 0.05);
      latencies_.push_back(take_latencies(from));
    }
  });
}

ConvoyReport::Latencies ConvoyReport::print_latencies(double to) {
  recorder_ = {};
  Latencies all;
  for (const Latencies& piece : latencies_) {
    // A commit that was due by then counts, however late it was answered.
    if (piece.from - piece.commits.max() < to) all.commits.merge(piece.commits);
    if (piece.from >= to) continue;
    all.ships_reads.merge(piece.ships_reads);
    all.relays_reads.merge(piece.relays_reads);
  }
  report_.figure("commits", "{}", all.commits.summary());
  report_.figure("the ships' reads", "{}", all.ships_reads.summary());
  report_.figure("the relays' reads", "{}", all.relays_reads.summary());
  return all;
}

void ConvoyReport::tree(std::string_view moment, double time) {
  std::vector<unsigned> levels;
  for (const Observed& follower : fleet_.followers) {
    const StatusSample last = follower.log->at(time);
    if (last.source.empty() || last.depth == 0 || time - last.time > 2 * LagRecord::kInStepLag) continue;
    const auto depth = static_cast<size_t>(last.depth);
    levels.resize(std::max(levels.size(), depth));
    ++levels[depth - 1];
  }
  report_.figure("the tree", "{} deep, with levels of {}", levels.size(), fmt::join(levels, ", "));
  report_.headline(fmt::format("{}.depth", moment), static_cast<double>(levels.size()), 0);
}

void ConvoyReport::bystanders(std::string_view stretch, double from, double to) {
  Histogram lags;
  std::multimap<double, std::string, std::greater<>> late;
  unsigned count = 0;
  unsigned moves = 0;
  for (const Observed& follower : fleet_.followers) {
    if (!is_bystander(follower)) continue;
    ++count;
    moves += follower.log->changes_of_source(from, to);
    const LagRecord record = follower.watcher->record();
    lags.merge(record.lags(from, to, now()));
    const double longest = record.longest_out_of_step(from, to, now());
    if (longest > 0) late.emplace(longest, fmt::format("{} for {:.1f} s", follower.name(), longest));
  }
  std::string names;
  for (const auto& [seconds, name] : late | std::views::take(kNamesListed)) names += "; " + name;
  report_.figure("the others' lag", "{}", lags.summary());
  report_.figure("others out of step", "{} of {}{}", late.size(), count, names);
  report_.figure("their changes of source", "{}", moves);
  report_.headline(fmt::format("{}.others_out_of_step", stretch), static_cast<double>(late.size()), 0);
  report_.headline(fmt::format("{}.others_longest_s", stretch), late.empty() ? 0 : late.begin()->first, 1);
}

void ConvoyReport::returned(double from, std::vector<Returner> ships, const NodeStates& states) {
  const double held = now();
  recorder_ = {};
  try {
    measure_own_deltas(rig_, ships);
  } catch (const Error& error) {
    report_.problem(fmt::format("the ships' own deltas could not be made: {}", error.what()));
  }
  double to = from;
  for (const std::string_view group : {kShipGroup, kSeaGroup}) {
    std::vector<Returner> alike = ships;
    std::erase_if(alike, [&](const Returner& each) { return each.ship.node->group != group; });
    if (!alike.empty()) to = std::max(to, print_return(rig_, fleet_, from, alike, states));
  }
  Spread cores;
  for (const Observed& relay : fleet_.relays()) cores.add(relay.log->cores(from, to), relay.name());
  report_.figure("a relay's cores", "{}", cores.summary(3));
  primary_cost("return", from, to);
  const Latencies during = print_latencies(to);
  report_.headline("return.commit_p99_ratio", during.commits.p99_ms() / steady_commit_p99_ms_);
  report_.headline("return.commit_max_ms", during.commits.max() * 1e3, 0);
  report_.headline("return.relay_read_p99_ms", during.relays_reads.p99_ms(), 1);
  bystanders("return", from, held);
  tree("end", held);
}

}  // namespace tidemark::bench
