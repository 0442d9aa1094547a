#include "bench/scenarios/return_tables.h"

#include <ranges>
#include <set>

#include "bench/ship_return.h"
#include "bench/spread.h"

namespace tidemark::bench {
namespace {

constexpr size_t kShipsExplained = 3;
constexpr size_t kRowsListed = 12;
// A ship should be in step within this multiple of its own delta's time on its link, and these seconds.
constexpr double kBoundTimesLink = 1.25;
constexpr double kBoundSeconds = 15;
constexpr double kRoundTripsToFirstByte = 3.5;  // TCP, TLS, the hello, and the way back
// What holds a ship up that loses time in each phase.
constexpr std::array<std::string_view, ShipReturn::kPhases.size()> kCauses{
    "finding a source", "waiting for its source's first byte",
    "a body that came slower than its link could carry", "applying the body", "the commits since"};

struct ShipRow {
  const Returner* returner;
  ShipReturn found;
  double link_rate;  // in bytes a second, or 0
  double round_trip;

  [[nodiscard]] const Observed& ship() const { return returner->ship; }
  [[nodiscard]] double seconds() const { return found.seconds(); }
  [[nodiscard]] double on_link(double bytes) const { return link_rate > 0 ? bytes / link_rate : 0; }
  [[nodiscard]] double link_seconds() const { return on_link(found.kept_bytes); }
  [[nodiscard]] double own_bytes() const { return std::min(returner->own_bytes, found.kept_bytes); }
  [[nodiscard]] double over_bound_for(double bytes) const {
    return returner->seconds.value_or(INFINITY) / (kBoundTimesLink * on_link(bytes) + kBoundSeconds);
  }
  [[nodiscard]] double over_bound() const { return over_bound_for(own_bytes()); }
  [[nodiscard]] double over_bound_as_sent() const { return over_bound_for(found.kept_bytes); }
  [[nodiscard]] double took(size_t phase) const { return found.ends.at(phase) - found.begin_of(phase); }
  // Its link, unless it lost more time than that in one phase.
  [[nodiscard]] std::string_view cause() const {
    const auto lost = [&](size_t phase) {
      return took(phase) - (phase == ShipReturn::kReceived ? link_seconds() : 0);
    };
    const size_t worst = std::ranges::max(std::views::iota(size_t{0}, kCauses.size()), {}, lost);
    return lost(worst) > link_seconds() ? kCauses.at(worst) : "its link";
  }
};

std::string shares_of(const NodeStates::Tally& tally) {
  using enum ThreadState;
  if (tally.of == NodeStates::Tally().of) return "| | |";
  return fmt::format("{:.0f} | {:.0f} | {:.0f} | {:.0f}", tally.percent(kComputing), tally.percent(kSending),
                     tally.percent(kOnDisk), tally.percent(kWaiting));
}

class ReturnTables {
 public:
  ReturnTables(Rig& rig, const ConvoyFleet& fleet, double from, const std::vector<Returner>& ships,
               const NodeStates& states)
      : rig_(rig), fleet_(fleet), states_(states), from_(from) {
    for (const Returner& each : ships) {
      const double end = each.seconds ? each.start + *each.seconds : now();
      const auto missed = static_cast<double>(rig.timeline.version_at(each.start));
      const LinkShape link = each.ship.link(rig.options);
      rows_.push_back({&each,
                       ShipReturn::from(each.ship.log->between(each.start, end), each.start, end, missed),
                       link.payload_bytes_per_second(rig.options.mtu), link.round_trip_ms / 1e3});
      to_ = std::max(to_, end);
    }
    for (const auto some : {std::span(fleet.members), fleet.relays()}) {
      for (const Observed& source : some) sources_[key_of(source.node->fleet_address)] = &source;
    }
  }

  double print() {
    std::ranges::sort(rows_, std::greater(), &ShipRow::over_bound);
    list_ships();
    list_sources();
    list_phases();
    summarize();
    std::ranges::sort(rows_, std::greater(), &ShipRow::seconds);
    explain_last_tenth();
    for (const ShipRow& row : rows_ | std::views::take(kShipsExplained)) explain(row);
    return to_;
  }

 private:
  template <class Figure>
  [[nodiscard]] Spread spread(Figure figure) const {
    Spread all;
    for (const ShipRow& row : rows_) all.add(std::invoke(figure, row), row.ship().name());
    return all;
  }

  // On one machine a node has an address for each link.
  [[nodiscard]] std::string key_of(const std::string& address) const {
    return rig_.machines.several() ? address : address.substr(address.rfind(':') + 1);
  }

  // Null for none.
  [[nodiscard]] const Observed* source_at(const std::string& address) const {
    const auto found = sources_.find(key_of(address));
    return found == sources_.end() ? nullptr : found->second;
  }

  // Status does not say it, so this goes up the tree for as long as a relay only copied meanwhile.
  [[nodiscard]] std::string encoder_of(const ShipReturn& found) const {
    const double received = found.ends[ShipReturn::kReceived];
    const Observed* source = source_at(found.source);
    for (size_t hops = 0; source != nullptr && hops < sources_.size(); ++hops) {
      const bool encoded = source->log->growth(&StatusSample::bodies_encoded, found.start, received) > 0;
      const bool copied = source->log->growth(&StatusSample::bodies_copied, found.start, received) > 0;
      if (encoded) return source->name() + (copied ? " or above" : "");
      source = copied ? source_at(source->log->at(received).source) : nullptr;
    }
    return "nobody, meanwhile";
  }

  void list_ships() const {
    Report::print(
        "\n| Ship | Shifts behind | Its own MB | MB | Thrown away | Fed by | Encoded by | Its link, s | "
        "In step, s | Of the bound | As sent |\n|---|---:|---:|---:|---:|---|---|---:|---:|---:|---:|");
    for (const ShipRow& row : rows_ | std::views::take(kRowsListed)) {
      const Observed* source = source_at(row.found.source);
      Report::print(fmt::format(
          "| {} | {:.2f} | {:.1f} | {:.1f} | {:.1f} | {} | {} | {:.1f} | {:.1f} | {:.2f} | {:.2f} |",
          row.ship().name(), row.returner->shifts, row.own_bytes() / kMb, row.found.kept_bytes / kMb,
          row.found.thrown_bytes / kMb, source != nullptr ? source->name() : "", encoder_of(row.found),
          row.link_seconds(), row.seconds(), row.over_bound(), row.over_bound_as_sent()));
    }
  }

  void list_sources() const {
    std::vector<Observed> busiest(fleet_.relays().begin(), fleet_.relays().end());
    std::map<const StatusLog*, double> sent;
    for (const Observed& relay : busiest)
      sent[relay.log] = relay.log->growth(&StatusSample::bytes_sent, from_, to_);
    std::ranges::sort(busiest, std::greater(), [&](const Observed& relay) { return sent[relay.log]; });
    busiest.insert(busiest.begin(), fleet_.members.begin(), fleet_.members.end());
    Report::print(
        "\n| Source | Processor, s | Cores | Pages read | A second | MB sent | Bodies encoded | Copied | "
        "Computing, % | Sending | Disk | Waiting | Its machine: busy, stolen | Peak MB |\n"
        "|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|");
    for (const auto& [node, watcher, log] : busiest | std::views::take(kRowsListed)) {
      const auto grown = [&, log = log](StatusLog::Field counter) {
        return log->growth(counter, from_, to_);
      };
      NodeStates::Tally tally;
      states_.add_to(tally, *node, from_, to_);
      const NodeStates::Load load = states_.load(node->machine, from_, to_);
      Report::print(fmt::format(
          "| {} | {:.1f} | {:.2f} | {:.0f} | {:.0f} | {:.1f} | {} | {} | {} | {:.0f}, {:.0f} | {:.0f} |",
          node->name(), grown(&StatusSample::cpu_seconds), log->cores(from_, to_),
          grown(&StatusSample::pages_read), grown(&StatusSample::pages_read) / (to_ - from_),
          grown(&StatusSample::bytes_sent) / kMb, grown(&StatusSample::bodies_encoded),
          grown(&StatusSample::bodies_copied), shares_of(tally), load.busy_percent, load.stolen_percent,
          states_.peak_memory(*node) / kMb));
    }
  }

  // The shares leave out what comes after 90% of the ships were in step.
  void list_phases() const {
    const double mark = spread(&ShipRow::seconds).quantile(0.9);
    Report::print(
        "\n| Phase | Half, s | 90% | Last | Computing, % | Sending | Disk | Waiting | Link busy |\n"
        "|---|---:|---:|---:|---:|---:|---:|---:|---:|");
    const auto print_ships = [&](std::string_view name, size_t first, size_t last) {
      NodeStates::Tally tally;
      double seconds = 0;
      double on_links = 0;
      for (const ShipRow& row : rows_) {
        const double from = row.found.begin_of(first);
        const double to = std::max(from, std::min(row.found.ends.at(last), row.found.start + mark));
        states_.add_to(tally, *row.ship().node, from, to);
        seconds += to - from;
        on_links +=
            row.on_link(row.ship().log->at(to).bytes_received - row.ship().log->at(from).bytes_received);
      }
      const Spread ends =
          spread([&](const ShipRow& row) { return row.found.ends.at(last) - row.found.start; });
      Report::print(fmt::format("| {} | {:.1f} | {:.1f} | {:.1f} | {} | {:.0f} |", name, ends.quantile(0.5),
                                ends.quantile(0.9), ends.quantile(1), shares_of(tally),
                                seconds > 0 ? 100 * on_links / seconds : 0));
    };
    for (size_t phase = 0; phase < kCauses.size(); ++phase)
      print_ships(ShipReturn::kPhases.at(phase), phase, phase);
    print_ships("Ships, throughout", 0, ShipReturn::kInStep);

    std::set<const Observed*> feeding;
    for (const ShipRow& row : rows_) feeding.insert(source_at(row.found.source));
    const double to =
        spread([](const ShipRow& row) { return row.found.start + row.seconds(); }).quantile(0.9);
    for (const bool fed : {true, false}) {
      NodeStates::Tally tally;
      size_t count = 0;
      for (const Observed& relay : fleet_.relays()) {
        if (feeding.contains(&relay) != fed) continue;
        states_.add_to(tally, *relay.node, from_, to);
        ++count;
      }
      if (count > 0)
        Report::print(fmt::format("| Relays that fed {}: {} | | | | {} | |", fed ? "ships" : "none", count,
                                  shares_of(tally)));
    }
    const Spread limit = spread(
        [](const ShipRow& row) { return kRoundTripsToFirstByte * row.round_trip + row.link_seconds(); });
    Report::print(fmt::format(
        "| The limit: {} round trips, and the bytes on the link | {:.1f} | {:.1f} | {:.1f} | | | | | |\n",
        kRoundTripsToFirstByte, limit.quantile(0.5), limit.quantile(0.9), limit.quantile(1)));
  }

  void summarize() const {
    Report& report = rig_.report;
    double snapshots = 0;
    double thrown = 0;
    for (const ShipRow& row : rows_) {
      if (!row.returner->seconds) report.problem(fmt::format("{} did not get in step", row.ship().name()));
      snapshots += row.ship().log->growth(&StatusSample::snapshots, row.found.start, now());
      thrown += row.found.thrown_bytes;
    }
    const Spread times = spread([](const ShipRow& row) { return row.returner->seconds.value_or(INFINITY); });
    const Spread megabytes = spread([](const ShipRow& row) {
      return row.ship().log->growth(&StatusSample::bytes_received, row.found.start, row.found.ends.back()) /
             kMb;
    });
    const ShipRow& worst = rows_.front();
    const std::string& group = worst.ship().node->group;
    const std::string prefix = group == kShipGroup ? "" : group + ".";
    report.figure(prefix + "seconds to get in step", "{}", times.summary(2));
    report.figure("worst against the bound", "{:.2f} of {} times its own delta's time plus {} s, on {}",
                  worst.over_bound(), kBoundTimesLink, kBoundSeconds, worst.ship().name());
    const Spread widths =
        spread([](const ShipRow& row) { return row.found.kept_bytes / std::max(row.own_bytes(), 1.0); });
    report.figure("bytes over its own delta", "{}", widths.summary(2));
    report.figure("MB to a ship", "{}", megabytes.summary(2));
    const Spread work = spread([](const ShipRow& row) {
      return row.ship().log->growth(&StatusSample::cpu_seconds, row.found.start, row.found.ends.back());
    });
    report.figure("a ship's processor, s", "{}", work.summary(2));
    report.figure("thrown away", "{:.1f} MB", thrown / kMb);
    report.figure("snapshots to ships", "{}", snapshots);
    report.figure("a ship's peak MB", "{}", spread([&](const ShipRow& row) {
                                              return states_.peak_memory(*row.ship().node) / kMb;
                                            }).summary(0));
    report.headline(prefix + "median_s", times.quantile(0.5));
    report.headline(prefix + "slowest_s", times.quantile(1));
    report.headline(prefix + "over_bound", worst.over_bound());
    report.headline(prefix + "over_bound_as_sent", spread(&ShipRow::over_bound_as_sent).quantile(1));
    report.headline(prefix + "most_mb", megabytes.quantile(1));
    report.headline(prefix + "ship_cpu_s", work.quantile(0.5));
    report.headline(prefix + "thrown_mb", thrown / kMb, 1);
    report.headline(prefix + "snapshots", snapshots, 0);
  }

  // Beside all ships, so that what sets them apart shows.
  void explain_last_tenth() const {
    const auto last = std::span(rows_).first((rows_.size() + 9) / 10);
    std::map<std::string, unsigned> causes;
    for (const ShipRow& row : last) ++causes[std::string(row.cause())];
    std::string counts;
    for (const auto& [cause, count] : causes) counts += fmt::format("; {} by {}", count, cause);
    rig_.report.figure("the last tenth", "{} ships{}", last.size(), counts);
    for (const auto& [label, rows] : {std::pair{"  their means", last}, {"  all ships'", rows_}}) {
      std::array<double, 6> sums{};
      for (const ShipRow& row : rows) {
        const double end = row.found.ends.back();
        const NodeStates::Load own = states_.load(row.ship().node->machine, row.found.start, end);
        const Observed* source = source_at(row.found.source);
        const std::array<double, 6> figures{
            row.found.kept_bytes / kMb,
            row.found.thrown_bytes / kMb,
            static_cast<double>(row.ship().log->changes_of_source(row.found.ends[ShipReturn::kJoined], end)),
            own.busy_percent,
            own.stolen_percent,
            source != nullptr ? states_.load(source->node->machine, row.found.start, end).stolen_percent : 0};
        for (size_t index = 0; index < sums.size(); ++index)
          sums.at(index) += figures.at(index) / static_cast<double>(rows.size());
      }
      rig_.report.figure(
          label,
          "{:.1f} MB, {:.1f} thrown away, {:.1f} changes of source; machine {:.0f}% busy and {:.0f}% "
          "stolen, the source's {:.0f}% stolen",
          sums[0], sums[1], sums[2], sums[3], sums[4], sums[5]);
    }
  }

  void explain(const ShipRow& row) const {
    Report& report = rig_.report;
    const ShipReturn& found = row.found;
    const StatusLog& log = *row.ship().log;
    const double began = found.ends[ShipReturn::kFirstByte];
    const double to = found.ends.back();
    report.figure(row.ship().name(), "{:.2f} s on {}, limited by {}", row.seconds(),
                  rig_.machines.name(row.ship().node->machine), row.cause());
    report.figure(
        "  its time",
        "{:.1f} s to join, {:.1f} to a first byte, {:.1f} for {:.2f} MB (the link needs {:.1f}), {:.1f} "
        "to apply, {:.1f} for the rest",
        row.took(0), row.took(1), row.took(2), found.kept_bytes / kMb, row.link_seconds(), row.took(3),
        row.took(4));
    const Observed* source = source_at(found.source);
    if (source == nullptr) return;
    report.figure(
        "  meanwhile",
        "it took {:.2f} cores at depth {} and changed source {} times; {} took {:.2f} and lagged up to "
        "{:.2f} s",
        log.cores(began, to), log.at(began).depth, log.changes_of_source(found.ends[ShipReturn::kJoined], to),
        source->name(), source->log->cores(began, to),
        source->log->highest(&StatusSample::lag_seconds, began, to));
  }

  Rig& rig_;
  const ConvoyFleet& fleet_;
  const NodeStates& states_;
  const double from_;
  double to_ = from_;
  std::vector<ShipRow> rows_;
  std::map<std::string, const Observed*> sources_;
};

}  // namespace

double print_return(Rig& rig, const ConvoyFleet& fleet, double from, const std::vector<Returner>& ships,
                    const NodeStates& states) {
  return ReturnTables(rig, fleet, from, ships, states).print();
}

}  // namespace tidemark::bench
