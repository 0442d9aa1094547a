#include "bench/scenarios/convoy_report.h"

#include <fmt/ranges.h>

#include <boost/json/parse.hpp>
#include <cmath>
#include <ranges>

#include "bench/spread.h"

namespace tidemark::bench {
namespace {

constexpr size_t kShipsExplained = 3;
constexpr size_t kNamesListed = 8;
constexpr double kLinkBound = 1.3;  // a body that takes at most this multiple of the link's time
constexpr size_t kRowsListed = 12;
// A ship should be in step within this multiple of its link's time, and these seconds.
constexpr double kBoundTimesLink = 1.25;
constexpr double kBoundSeconds = 15;

}  // namespace

struct ConvoyReport::Row {
  const Returner* returner;
  ShipReturn found;
  double link_seconds;

  [[nodiscard]] const StatusLog& log() const { return *returner->ship.log; }
  [[nodiscard]] double over_bound() const {
    return returner->seconds.value_or(INFINITY) / (kBoundTimesLink * link_seconds + kBoundSeconds);
  }
};

void ConvoyReport::steady(double from, double to) {
  Histogram lags;
  Spread cores;
  for (const Observed& follower : followers_) {
    if (follower.node->group == kSeaGroup) continue;
    lags.merge(follower.watcher->lags(from, to));
    cores.add(follower.log->cores(from, to), follower.log->name());
  }
  report_.figure("whole fleet's lag", "{}", lags.summary());
  report_.figure("a follower's cores", "{}", cores.summary(3));
  report_.headline("steady.lag_p99_ms", lags.p99_ms(), 0);
  report_.headline("steady.cores_median", cores.quantile(0.5), 3);
  report_.headline("steady.cores_most", cores.quantile(1), 3);
  primary_cost("steady", from, to);
  tree("steady");
}

void ConvoyReport::primary_cost(std::string_view stretch, double from, double to) {
  const double sent = primary_.growth(&StatusSample::bytes_sent, from, to);
  report_.figure("the primary took", "{:.2f} cores, and sent {:.1f} MB or {:.1f} Mbit/s, in {:.1f} s",
                 primary_.cores(from, to), sent / kMb, mbit_per_second(sent, to - from), to - from);
  double by_relays = 0;
  for (const Observed& each : followers_)
    by_relays += each.log->growth(&StatusSample::bodies_encoded, from, to);
  report_.figure("bodies encoded", "{} by the primary, {} by relays",
                 primary_.growth(&StatusSample::bodies_encoded, from, to), by_relays);
  report_.headline(fmt::format("{}.primary_cores", stretch), primary_.cores(from, to));
  report_.headline(fmt::format("{}.primary_mb", stretch), sent / kMb, 1);
}

void ConvoyReport::reads() {
  Histogram ships;
  Histogram others;
  for (const Observed& follower : followers_)
    (follower.is_ship() ? ships : others).merge(follower.watcher->take_read_latencies());
  report_.figure("the ships' reads", "{}", ships.summary());
  report_.figure("the others' reads", "{}", others.summary());
}

void ConvoyReport::forget_reads() {
  for (const Observed& follower : followers_) follower.watcher->take_read_latencies();
}

void ConvoyReport::tree(std::string_view moment) {
  std::vector<unsigned> levels;
  for (const Observed& follower : followers_) {
    const StatusSample last = follower.log->at(now());
    if (last.source.empty() || last.depth == 0 || now() - last.time > 2 * LagRecord::kInStepLag) continue;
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
  for (const Observed& follower : followers_) {
    if (follower.is_ship() || follower.is_victim() || follower.node->group == kSlowGroup) continue;
    ++count;
    moves += follower.log->changes_of_source(from, to);
    const LagRecord record = follower.watcher->record();
    lags.merge(record.lags(from, to, now()));
    const double longest = record.longest_out_of_step(from, to, now());
    if (longest > 0) late.emplace(longest, fmt::format("{} for {:.1f} s", follower.log->name(), longest));
  }
  std::string names;
  for (const auto& [seconds, name] : late | std::views::take(kNamesListed)) names += "; " + name;
  report_.figure("the others' lag", "{}", lags.summary());
  report_.figure("others out of step", "{} of {}{}", late.size(), count, names);
  report_.figure("their changes of source", "{}", moves);
  report_.headline(fmt::format("{}.others_out_of_step", stretch), static_cast<double>(late.size()), 0);
  report_.headline(fmt::format("{}.others_longest_s", stretch), late.empty() ? 0 : late.begin()->first, 1);
}

void ConvoyReport::returned(double from, const std::vector<Returner>& ships) {
  if (ships.empty()) return;
  find_relays();
  Spread times;
  Spread megabytes;
  double snapshots = 0;
  double thrown = 0;
  double to = from;
  std::vector<Row> rows;
  for (const Returner& each : ships) {
    const StatusLog& log = *each.ship.log;
    if (!each.seconds) report_.problem(fmt::format("{} did not get in step", log.name()));
    const double end = each.seconds ? each.start + *each.seconds : now();
    const auto missed = static_cast<double>(rig_.timeline.version_at(each.start));
    const ShipReturn found = ShipReturn::from(log.between(each.start, end), each.start, end, missed);
    const double rate = each.ship.link(rig_.options).payload_bytes_per_second();
    rows.push_back({&each, found, rate > 0 ? found.kept_bytes / rate : 0});
    times.add(each.seconds.value_or(INFINITY), log.name());
    megabytes.add(log.growth(&StatusSample::bytes_received, each.start, end) / kMb, log.name());
    snapshots += log.growth(&StatusSample::snapshots, each.start, now());
    thrown += found.thrown_bytes;
    to = std::max(to, end);
  }
  std::ranges::sort(rows, std::greater(), &Row::over_bound);
  list_ships(rows);
  list_sources(from, to);

  const std::string& group = ships.front().ship.node->group;
  const std::string prefix = group == kShipGroup ? "" : group + ".";
  report_.figure(prefix + "seconds to get in step", "{}", times.summary(2));
  report_.figure("worst against the bound", "{:.2f} of {} times its link's time plus {} s, on {}",
                 rows[0].over_bound(), kBoundTimesLink, kBoundSeconds, rows[0].log().name());
  report_.figure("MB to a ship", "{}", megabytes.summary(2));
  report_.figure("thrown away", "{:.1f} MB", thrown / kMb);
  report_.figure("snapshots to ships", "{}", snapshots);
  if (rig_.options.slow_fraction > 0) {
    const double after = std::max(0.0, to - from - rig_.options.slow_after_seconds);
    report_.figure("all in step", "{:.1f} s after the relays were slowed", after);
    report_.headline(prefix + "after_slowing_s", after, 1);
  }
  report_.headline(prefix + "median_s", times.quantile(0.5));
  report_.headline(prefix + "slowest_s", times.quantile(1));
  report_.headline(prefix + "over_bound", rows[0].over_bound());
  report_.headline(prefix + "most_mb", megabytes.quantile(1));
  report_.headline(prefix + "thrown_mb", thrown / kMb, 1);
  report_.headline(prefix + "snapshots", snapshots, 0);
  std::ranges::sort(rows, std::greater(), [](const Row& row) { return row.found.seconds(); });
  for (const Row& row : rows | std::views::take(kShipsExplained)) explain(row);

  Spread cores;
  for (const Observed& relay : followers_) {
    if (!relay.is_ship()) cores.add(relay.log->cores(from, to), relay.log->name());
  }
  report_.figure("a relay's cores", "{}", cores.summary(3));
  primary_cost(prefix + "return", from, to);
}

void ConvoyReport::list_ships(const std::vector<Row>& rows) const {
  Report::print(
      "\n| Ship | Shifts behind | MB | Thrown away | Fed by | Encoded by | Its link, s | In step, s | Of the "
      "bound |\n"
      "|---|---:|---:|---:|---|---|---:|---:|---:|");
  for (const Row& row : rows | std::views::take(kRowsListed)) {
    Report::print(fmt::format("| {} | {:.2f} | {:.1f} | {:.1f} | {} | {} | {:.1f} | {:.1f} | {:.2f} |",
                              row.log().name(), row.returner->shifts, row.found.kept_bytes / kMb,
                              row.found.thrown_bytes / kMb, source_at(row.found.source).name(),
                              encoder_of(row.found), row.link_seconds, row.found.seconds(),
                              row.over_bound()));
  }
}

void ConvoyReport::list_sources(double from, double to) const {
  std::multimap<double, const StatusLog*, std::greater<>> busiest{{INFINITY, &primary_}};
  for (const Observed& relay : followers_) {
    if (!relay.is_ship()) busiest.emplace(relay.log->cores(from, to), relay.log);
  }
  Report::print(
      "\n| Source | Processor, s | Cores | Pages read | A second | MB sent | Bodies encoded | Copied |\n"
      "|---|---:|---:|---:|---:|---:|---:|---:|");
  for (const StatusLog* log : busiest | std::views::values | std::views::take(kRowsListed)) {
    const auto grown = [&](StatusLog::Field counter) { return log->growth(counter, from, to); };
    Report::print(
        fmt::format("| {} | {:.1f} | {:.2f} | {:.0f} | {:.0f} | {:.1f} | {} | {} |", log->name(),
                    grown(&StatusSample::cpu_seconds), log->cores(from, to), grown(&StatusSample::pages_read),
                    grown(&StatusSample::pages_read) / (to - from), grown(&StatusSample::bytes_sent) / kMb,
                    grown(&StatusSample::bodies_encoded), grown(&StatusSample::bodies_copied)));
  }
  Report::print("");
}

// Status does not say it, so this goes up the tree for as long as a relay only copied meanwhile.
std::string ConvoyReport::encoder_of(const ShipReturn& found) const {
  const double received = found.ends[ShipReturn::kReceived];
  const StatusLog* log = &source_at(found.source);
  for (size_t hops = 0; hops <= relays_.size(); ++hops) {
    const bool encoded = log->growth(&StatusSample::bodies_encoded, found.start, received) > 0;
    const bool copied = log->growth(&StatusSample::bodies_copied, found.start, received) > 0;
    if (encoded) return log->name() + (copied ? " or above" : "");
    if (!copied) break;
    log = &source_at(log->at(received).source);
  }
  return "nobody, meanwhile";
}

// Names the phase that took longest.
void ConvoyReport::explain(const Row& row) {
  const ShipReturn& found = row.found;
  std::array<double, ShipReturn::kPhases.size()> took{};
  for (size_t phase = 0; phase < took.size(); ++phase)
    took.at(phase) = found.ends.at(phase) - found.begin_of(phase);
  const bool at_link_speed = took[ShipReturn::kReceived] <= kLinkBound * row.link_seconds;
  const std::array<std::string_view, took.size()> causes{
      "finding a source", "waiting for its source's first byte",
      at_link_speed ? "its link" : "a body that came slower than its link could carry", "applying the body",
      "the commits since"};
  const StatusLog& log = row.log();
  report_.figure(log.name(), "{:.2f} s, limited by {}", found.seconds(),
                 causes.at(std::ranges::max_element(took) - took.begin()));
  report_.figure(
      "  its time",
      "{:.1f} s to join, {:.1f} to a first byte, {:.1f} for {:.2f} MB (the link needs {:.1f}), {:.1f} "
      "to apply, {:.1f} for the rest",
      took[0], took[1], took[2], found.kept_bytes / kMb, row.link_seconds, took[3], took[4]);
  const StatusLog& source = source_at(found.source);
  const double began = found.ends[ShipReturn::kFirstByte];
  const double to = found.ends[ShipReturn::kInStep];
  report_.figure(
      "  meanwhile",
      "it took {:.2f} cores at depth {} and changed source {} times; {} took {:.2f} and lagged up to "
      "{:.2f} s",
      log.cores(began, to), log.at(began).depth, log.changes_of_source(found.ends[ShipReturn::kJoined], to),
      source.name(), source.cores(began, to), source.highest(&StatusSample::lag_seconds, began, to));
}

void ConvoyReport::find_relays() {
  const auto status = boost::json::parse(rig_.leader().connect().call({"STATUS", "FLEET"}).text);
  for (const boost::json::value& row : status.at("fleet").as_array()) {
    for (const Observed& follower : followers_) {
      if (row.at("name").as_string() == follower.log->name() && !row.at("relay").as_string().empty())
        relays_[std::string(row.at("relay").as_string())] = follower.log;
    }
  }
}

const StatusLog& ConvoyReport::source_at(const std::string& address) const {
  const auto relay = relays_.find(address);
  return relay == relays_.end() ? primary_ : *relay->second;
}

}  // namespace tidemark::bench
