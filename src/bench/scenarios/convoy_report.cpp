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

}  // namespace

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
    if (follower.is_ship() || follower.is_victim()) continue;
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

void ConvoyReport::returned(double from, const std::vector<Observed>& ships,
                            const std::vector<std::optional<double>>& seconds) {
  Spread times;
  Spread megabytes;
  double snapshots = 0;
  std::multimap<double, const Observed*, std::greater<>> slowest;
  auto next = seconds.begin();
  for (const Observed& ship : ships) {
    const std::optional<double> taken = *next++;
    if (!taken) report_.problem(fmt::format("{} did not get in step", ship.log->name()));
    const double to = taken ? from + *taken : now();
    times.add(taken.value_or(INFINITY), ship.log->name());
    megabytes.add(ship.log->growth(&StatusSample::bytes_received, from, to) / kMb, ship.log->name());
    snapshots += ship.log->growth(&StatusSample::snapshots, from, now());
    slowest.emplace(to, &ship);
  }
  if (slowest.empty()) return;
  const double to = slowest.begin()->first;
  const std::string& group = ships.front().node->group;
  const std::string prefix = group == kShipGroup ? "" : group + ".";
  report_.figure(prefix + "seconds to get in step", "{}", times.summary(2));
  report_.figure("MB to a ship", "{}", megabytes.summary(2));
  report_.figure("snapshots to ships", "{}", snapshots);
  report_.headline(prefix + "median_s", times.quantile(0.5));
  report_.headline(prefix + "slowest_s", times.quantile(1));
  report_.headline(prefix + "most_mb", megabytes.quantile(1));
  report_.headline(prefix + "snapshots", snapshots, 0);
  for (const auto& [end, ship] : slowest | std::views::take(kShipsExplained)) explain(*ship, from, end);

  Spread cores;
  for (const Observed& relay : followers_) {
    if (!relay.is_ship()) cores.add(relay.log->cores(from, to), relay.log->name());
  }
  report_.figure("a relay's cores", "{}", cores.summary(3));
  primary_cost(prefix + "return", from, to);
}

// Splits the ship's time where its status changed, and names the part that took longest.
void ConvoyReport::explain(const Observed& ship, double from, double to) {
  const StatusLog& log = *ship.log;
  const auto when = [&](double after, const StatusLog::Condition& holds) {
    return std::min(to, log.first(after, holds).value_or(StatusSample{.time = to}).time);
  };
  const double left_at = log.at(from).version;
  const double joined = when(from, [](const StatusSample& s) { return !s.source.empty(); });
  const double began =
      when(joined, [&](const StatusSample& s) { return s.in_transfer || s.version > left_at; });
  const double applied = when(began, [&](const StatusSample& s) { return s.version > left_at; });
  const StatusSample first = log.at(began);
  double bytes = 0;
  double arrived = began;
  for (auto sample = std::optional(first); sample && sample->time <= applied;
       sample = log.first(sample->time, [&](const StatusSample& s) { return s.transfer_bytes > bytes; })) {
    if (sample->transfer_target != first.transfer_target) break;
    bytes = sample->transfer_bytes;
    arrived = std::max(began, sample->time);
  }

  const double rate = ship.link(rig_.options).mbit_per_second;
  const double link_seconds = rate > 0 ? bytes * 8 / 1e6 / rate : 0;
  const bool at_link_speed = arrived - began <= kLinkBound * link_seconds;
  const std::pair<double, std::string_view> parts[] = {
      {joined - from, "finding a source"},
      {began - joined, "waiting for its source's first byte"},
      {arrived - began, at_link_speed ? "its link" : "a body that came slower than its link could carry"},
      {applied - arrived, "applying the body"},
      {to - applied, "the commits since"}};
  report_.figure(log.name(), "{:.2f} s, limited by {}", to - from, std::ranges::max(parts).second);
  report_.figure(
      "  its time",
      "{:.1f} s to join, {:.1f} to a first byte, {:.1f} for {:.2f} MB (the link needs {:.1f}), {:.1f} "
      "to apply, {:.1f} for the rest",
      parts[0].first, parts[1].first, parts[2].first, bytes / kMb, link_seconds, parts[3].first,
      parts[4].first);
  const StatusLog* relay = relay_at(first.source);
  const StatusLog& source = relay != nullptr ? *relay : primary_;
  report_.figure(
      "  meanwhile",
      "it took {:.2f} cores at depth {} and changed source {} times; {} took {:.2f} and lagged up to "
      "{:.2f} s",
      log.cores(began, to), first.depth, log.changes_of_source(joined, to),
      relay != nullptr ? relay->name() : "the primary", source.cores(began, to),
      source.highest(&StatusSample::lag_seconds, began, to));
}

const StatusLog* ConvoyReport::relay_at(const std::string& address) const {
  const auto status = boost::json::parse(rig_.leader().connect().call({"STATUS", "FLEET"}).text);
  for (const boost::json::value& row : status.at("fleet").as_array()) {
    if (address.empty() || row.at("relay").as_string() != address) continue;
    for (const Observed& follower : followers_) {
      if (row.at("name").as_string() == follower.log->name()) return follower.log;
    }
  }
  return nullptr;
}

}  // namespace tidemark::bench
