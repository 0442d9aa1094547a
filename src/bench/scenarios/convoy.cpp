// A fleet is seeded under full load. Its ships leave one by one, and return together. The benchmark does that
// to processes of its own. With given followers it says what is due, and sees from their status when it is
// done. A crowd is the same on the field case's computers, where the ships are fed by a few relays.
// At sea, each ship holds a slice, and a convoy may have such ships too.
#include <cmath>
#include <csignal>
#include <numeric>
#include <random>
#include <ranges>

#include "bench/scenarios/convoy_report.h"
#include "bench/scenarios/field_set_up.h"
#include "bench/scenarios/scenarios.h"
#include "bench/scenarios/ship_traffic.h"
#include "bench/slowdown.h"
#include "workload/voyages.h"

namespace tidemark::bench {
namespace {

constexpr double kProbesPerSecondAndKind = 2000;       // over each kind of follower
constexpr double kSeaInterval = 0.5;                   // or their probes would double the driver's traffic
constexpr double kMostAskedOften = 250;                // followers, for their status
constexpr double kDepartureShareOfShift = 60.0 / 216;  // of a shift: a minute at 2,000 MB
constexpr double kLongestDeparture = 60;
constexpr double kOperatorSeconds = 1800;  // for what is done from outside
constexpr double kRoundTripsToJoin = 3;    // TCP, TLS, and the hello

using Seconds = std::vector<std::optional<double>>;
using Prefixes = std::vector<std::string>;

Prefixes slice_of(unsigned ship) {
  return {std::string(workload::kPortsPrefix), workload::voyage_prefix(ship % workload::kVoyages)};
}

// Whether this is one of a fraction that is spread evenly over `count`, from the first on.
bool is_among(double fraction, unsigned index, unsigned count) {
  const auto chosen = static_cast<unsigned>(std::ceil(fraction * count));
  return index * chosen % count < chosen;
}

// Each is the same multiple of the one before it, between two that are given.
double spread_over(const std::vector<double>& given, size_t index, size_t count) {
  const double place =
      static_cast<double>(index * (given.size() - 1)) / static_cast<double>(std::max<size_t>(1, count - 1));
  const auto below = static_cast<size_t>(place);
  const double above = given[std::min(below + 1, given.size() - 1)];
  return given[below] * std::pow(above / given[below], place - std::floor(place));
}

class Convoy {
 public:
  enum class Seeding : uint8_t { kMeasured, kAtOnce, kSlices };

  Convoy(Rig& rig, Seeding seeding)
      : rig_(rig), options_(rig.options), report_(rig.report), seeding_(seeding) {}
  Convoy(const Convoy&) = delete;
  ~Convoy() {
    for (StatusLog& log : logs_) log.request_stop();
  }

  void run() {
    if (own_) add_followers();
    give_slices();
    if (rig_.deployment.followers(kShipGroup).empty())
      fail(Code::kInvalid, "a convoy needs ships: give --returning, or --follower ship=ADDR");
    if (options_.kill_primary && (rig_.deployment.members().size() < 3 || options_.no_etcd))
      fail(Code::kInvalid, "--kill-primary needs a group of three or more, with etcd");
    rig_.load();
    if (options_.shortcuts) seed_at_rest();
    if (options_.kill_primary) rig_.follow_the_group();
    rig_.committer.start(rig_.rate());
    observe();
    rig_.pass_time(1);  // so that each watcher has commits to wait for
    seed();
    limit_disks(disk_speed());
    await_links();
    report_.step("steady");
    const double settled = now();
    rig_.committer.take_latencies();
    figures_.forget_reads();
    traffic_.begin_steady();
    rig_.pass_time(options_.seconds);
    traffic_.end_steady();
    if (options_.slices) report_cost_of_slices(settled);
    report_.figure("commits", "{}", rig_.committer.take_latencies().summary());
    figures_.reads();
    figures_.steady(settled, now());
    leave();
    come_back();
    revive_victims();
    if (options_.kill_primary) revive_primary();
    limit_disks({});
  }

 private:
  void add_followers() {
    const unsigned relays = options_.followers - std::min(options_.followers, options_.returning);
    const bool victims_first = options_.relay_kill_fraction > 0;
    for (unsigned index = 0; index < relays; ++index) {
      if (is_among(options_.relay_kill_fraction, index, relays)) {
        rig_.deployment.add_follower(std::string(kVictimGroup), Route::kRelay);
      } else if (is_among(options_.slow_fraction, (index + relays - (victims_first ? 1 : 0)) % relays,
                          relays)) {
        const bool by_link = Shortage::parse(options_.shortage).of == Shortage::Of::kLink;
        rig_.deployment.add_follower(std::string(kSlowGroup),
                                     by_link ? Route::kRelayBehindLink : Route::kRelay);
      } else {
        rig_.deployment.add_follower("depot", Route::kRelay);
      }
    }
    for (unsigned index = 0; index < options_.returning; ++index)
      add_ship(kShipGroup, options_.slices ? slice_of(index) : Prefixes());
    for (unsigned index = 0; index < options_.at_sea; ++index) add_ship(kSeaGroup, slice_of(index));
  }

  void add_ship(std::string_view group, const Prefixes& slice) {
    NodeUnderTest& ship = rig_.deployment.add_follower(std::string(group), Route::kLinkToAnywhere, slice);
    if (!slice.empty()) ship.command.push_back("--pace=" + options_.ship_pace);
  }

  void give_slices() {
    for (unsigned index = 0; NodeUnderTest * ship : rig_.deployment.followers(kSeaGroup))
      ship->endpoint.slice = slice_of(index++);
    const auto sliced = [](const NodeUnderTest* node) { return !node->endpoint.slice.empty(); };
    if (options_.workload != "voyages" && std::ranges::any_of(rig_.deployment.followers(), sliced))
      fail(Code::kInvalid, "only the workload voyages has slices");
  }

  [[nodiscard]] DiskSpeed disk_speed() const {
    return {options_.disk_iops, options_.disk_mb_per_second * 1'000'000};
  }

  void limit_disks(DiskSpeed speed) const {
    for (const Observed& follower : followers_) {
      if (follower.node->computer) follower.node->computer->limit_disk(speed);
    }
    if (rig_.primary().computer && options_.primary_disk_iops != 0) {
      rig_.primary().computer->limit_disk(
          {speed.operations_per_second == 0 ? 0 : options_.primary_disk_iops, speed.bytes_per_second});
    }
  }

  void observe() {
    // As in the field case, since the readers' cold keys take the disk's operations.
    const double least = seeding_ == Seeding::kAtOnce ? 0.05 : 0.02;
    for (NodeUnderTest* node : rig_.deployment.followers()) {
      if (node->group == "member") continue;
      Observed follower{node};
      const auto alike =
          static_cast<double>(rig_.deployment.followers(follower.is_ship() ? node->group : "").size());
      const double rarer = std::max(follower.has_slice() ? 3.0 : 1.0, alike / kMostAskedOften);
      follower.log = &logs_.emplace_back(node->endpoint, rarer * (follower.is_ship() ? 0.1 : 0.5));
      follower.watcher = &rig_.watch(
          *node, std::max(node->group == kSeaGroup ? kSeaInterval : least, alike / kProbesPerSecondAndKind));
      followers_.push_back(follower);
      if (follower.is_ship()) ships_.push_back(follower);
      if (follower.has_slice()) sliced_.push_back(follower);
      if (follower.is_victim()) victims_.push_back(follower);
    }
  }

  void wait_until(double limit, std::string_view what, const std::function<bool()>& done) {
    for (const double deadline = now() + limit; !done(); rig_.pass_time(0.1)) {
      if (now() > deadline) fail(Code::kTimeout, "gave up after {:.0f} s of waiting for {}", limit, what);
    }
  }

  // Returns the times at which the first of them started, and the last was in step.
  std::pair<double, double> start(std::span<const Observed> nodes) {
    const double asked = now();
    for (const Observed& follower : nodes) {
      if (own_ && !follower.node->process) follower.node->start();
    }
    double began = INFINITY;
    for (const Observed& follower : nodes) {
      std::optional<StatusSample> first;
      wait_until(kOperatorSeconds, follower.node->name() + " to start", [&] {
        return (first = follower.log->first(asked, [](const StatusSample&) { return true; })).has_value();
      });
      began = std::min(began, own_ ? asked : first->time);
    }
    double ended = began;
    const double limit = options_.give_up_seconds + static_cast<double>(options_.trace.size_mb) / 5;
    for (const Observed& follower : nodes) {
      std::optional<double> since;
      wait_until(began + limit - now(), follower.node->name() + " to get in step", [&] {
        since = follower.watcher->in_step_since(began, now());
        return since && now() - *since > 2 * LagRecord::kInStepLag;
      });
      ended = std::max(ended, since.value_or(ended));
    }
    return {began, ended};
  }

  void seed_at_rest() {
    age_nodes(rig_);
    if (!own_) return;
    std::vector<NodeUnderTest*> whole = rig_.deployment.followers();
    std::erase_if(whole,
                  [](const auto* node) { return node->group == "member" || !node->endpoint.slice.empty(); });
    if (options_.members == 1) copy_the_primary(rig_, whole);
    report_.step("start the followers, with no load");
    for (NodeUnderTest* follower : whole) follower->start();
    rig_.await_caught_up(whole);
  }

  // The relays run alone first, which shows what the slices add to the primary's work.
  void seed_slices() {
    report_.step("start the relays");
    start(std::span(followers_).first(followers_.size() - ships_.size()));
    rig_.pass_time(options_.seconds / 3);  // for the load's last checkpoint
    const double alone = now();
    rig_.pass_time(options_.seconds);
    cores_without_slices_ = primary_.cores(alone, now());
    report_.step("define {} slices, and start their ships", ships_.size());
    report_.figure("defined in", "{:.1f} s", timed([&] {
                     for (const Observed& ship : ships_) rig_.deployment.define_slice(*ship.node);
                   }));
    const auto [from, to] = start(ships_);
    report_.figure("the ships seeded in", "{:.1f} s", to - from);
  }

  void report_cost_of_slices(double since) {
    const double cores = primary_.cores(since, now()) - cores_without_slices_;
    report_.figure("the slices cost", "{:.2f} of the primary's cores, beside {:.2f}", cores,
                   cores_without_slices_);
    report_.headline("slices_cores", cores);
    figures_.bystanders("steady", since, now());
  }

  void seed() {
    if (seeding_ == Seeding::kSlices) return seed_slices();
    const std::span<const Observed> all(followers_);
    for (const Observed& ship : sliced_) {
      if (own_) rig_.deployment.define_slice(*ship.node);
    }
    if (options_.shortcuts ||
        std::ranges::all_of(all, [](const Observed& each) { return each.log->at(now()).time > 0; })) {
      report_.step("the followers are running already, so their seeding is not measured");
      start(all);
      return;
    }
    if (seeding_ == Seeding::kAtOnce || options_.seed_at_once) {
      report_.step("{}start the followers", cue());
      const auto [from, to] = start(all);
      report_.figure("all seeded in", "{:.1f} s", to - from);
      return;
    }
    report_.step("{}start one follower, {}", cue(), all.front().node->name());
    const auto [alone_from, alone_to] = start(all.first(1));
    report_.figure("one follower seeded in", "{:.1f} s", alone_to - alone_from);
    report_.headline("seed_one_s", alone_to - alone_from, 1);
    if (all.size() == 1) return;
    // Or the others would find its snapshot ready. Steps that are kept for paced followers stay.
    const double snapshot = all.front().log->at(now()).bytes_received;
    wait_until(kOperatorSeconds, "the primary to drop its snapshot", [&] {
      return std::strtod(rig_.primary().info()["spool_bytes"].c_str(), nullptr) < snapshot / 2;
    });

    report_.step("{}start the other {} followers", cue(), all.size() - 1);
    const auto [from, to] = start(all.subspan(1));
    report_.figure("the others seeded in", "{:.1f} s, or {:.2f} times as long", to - from,
                   (to - from) / (alone_to - alone_from));
    report_.headline("seed_all_s", to - from, 1);
    figures_.primary_cost("seed", from, to);
  }

  void await_links() {
    report_.step("{}slow the ships' links to {}", cue(), options_.link);
    for (const Observed& ship : ships_) {
      if (own_) ship.node->link->set_shape(ship.link(options_));
    }
    wait_until(kOperatorSeconds, "the ships' links to be slowed", [&] {
      return std::ranges::all_of(ships_, [&](const Observed& ship) {
        return ship.log->at(now()).round_trip_ms >= 0.8 * ship.link(options_).round_trip_ms || own_;
      });
    });
    rig_.pass_time(sliced_.empty() ? 2 * LagRecord::kInStepLag : options_.seconds / 3);
  }

  // In seconds of full load, and the longest first.
  [[nodiscard]] std::vector<double> absences() const {
    const double shift = rig_.shift_commits() / rig_.rate();
    const double gap =
        std::min(kLongestDeparture, shift * kDepartureShareOfShift) / static_cast<double>(ships_.size());
    std::vector<double> seconds;
    for (size_t index = 0; index < ships_.size(); ++index) {
      seconds.push_back(options_.absences.empty()
                            ? options_.shifts * shift + gap * static_cast<double>(index)
                            : spread_over(options_.absences, index, ships_.size()) * shift);
    }
    std::ranges::sort(seconds, std::greater());
    return seconds;
  }

  void leave() {
    const std::vector<double> away = absences();
    const double lead_in =
        options_.lead_in_seconds > 0 ? std::min(options_.lead_in_seconds, away[0]) : away[0];
    report_.step("{}cut the ships off one by one, for {:.0f} to {:.0f} s of load", cue(), away.front(),
                 away.back());
    left_at_step_.clear();
    if (!own_) {
      wait_until(kOperatorSeconds, "every ship to be away", [&] {
        return std::ranges::all_of(ships_,
                                   [](const Observed& ship) { return ship.log->at(now()).source.empty(); });
      });
      report_.step("every ship is away");
      left_at_step_.assign(ships_.size(), rig_.committer.steps());
    }
    if (lead_in < away[0]) hurry_until_lead_in(away, lead_in);
    report_.step("{}let all ships back in {:.0f} s", cue(), lead_in);
    left_ = now();
    if (!own_) return;
    while (left_at_step_.size() < ships_.size()) {
      rig_.pass_time(left_ + lead_in - away[left_at_step_.size()] - now());
      cut_off_next_ship();
    }
    rig_.pass_time(left_ + lead_in - now());
  }

  void cut_off_next_ship() {
    ships_[left_at_step_.size()].node->link->set_state(LinkState::kSilent);
    left_at_step_.push_back(rig_.committer.steps());
  }

  // On fast disks and links. Those that are there catch up before a ship leaves, and before the load goes on.
  void hurry_until_lead_in(const std::vector<double>& away, double lead_in) {
    rig_.committer.stop();
    limit_disks({});
    for (const Observed& ship : own_ ? ships_ : std::vector<Observed>()) ship.node->link->set_shape({});
    const uint64_t first = rig_.committer.steps();
    const auto hurry_until = [&](double seconds_left) {
      const uint64_t end = first + static_cast<uint64_t>((away[0] - seconds_left) * rig_.rate());
      rig_.hurry(end - std::min(end, rig_.committer.steps()));
      std::vector<NodeUnderTest*> there;
      for (const Observed& each : followers_) {
        if (!each.is_ship()) there.push_back(each.node);
      }
      for (const Observed& ship : ships_ | std::views::drop(left_at_step_.size())) there.push_back(ship.node);
      rig_.await_caught_up(there);
    };
    while (left_at_step_.size() < ships_.size() && away[left_at_step_.size()] > lead_in) {
      hurry_until(away[left_at_step_.size()]);
      // Its source would have given the connection up, in the time that this stands for.
      ships_[left_at_step_.size()].node->link->set_state(LinkState::kCut);
      cut_off_next_ship();
    }
    hurry_until(lead_in);
    for (const Observed& ship : own_ ? ships_ : std::vector<Observed>())
      ship.node->link->set_shape(ship.link(options_));
    limit_disks(disk_speed());
    rig_.committer.start(rig_.rate());
  }

  // Ships dial all the time, so the first of a crowd joins as soon as the round trips allow.
  double await_return() {
    const double away = now();
    double joined = INFINITY;
    wait_until(kOperatorSeconds + static_cast<double>(rig_.commits_away()) / rig_.rate(), "a ship to return",
               [&] {
                 for (const Observed& ship : ships_) {
                   if (const auto back =
                           ship.log->first(away, [](const StatusSample& s) { return !s.source.empty(); }))
                     joined = std::min(joined, back->time);
                 }
                 return std::isfinite(joined);
               });
    return joined - kRoundTripsToJoin * parse_link_shape(options_.link).round_trip_ms / 1e3;
  }

  // What happens at each time from the start of the return.
  std::multimap<double, std::function<void()>> events_of_return(std::vector<Returner>& returners) {
    std::multimap<double, std::function<void()>> events;
    std::vector<size_t> order(ships_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, std::mt19937_64(options_.trace.seed));
    for (double turn = 0; const size_t index : order) {
      events.emplace(options_.return_gap_seconds * turn++, [this, index, &returner = returners[index]] {
        if (own_) returner.ship.node->link->set_state(LinkState::kUp);
        if (own_) returner.start = now();
        returner.shifts =
            static_cast<double>(rig_.committer.steps() - left_at_step_[index]) / rig_.shift_commits();
      });
    }
    if (!own_) return events;
    // A machine that loses power closes no connection, and its followers are slow to notice that.
    std::vector<NodeUnderTest*> lost = rig_.deployment.followers(kVictimGroup);
    if (options_.kill_primary) lost.push_back(&rig_.primary());
    for (const NodeUnderTest* node : lost)
      events.emplace(options_.kill_after_seconds, [node] { node->process->signal(SIGSTOP); });
    for (const NodeUnderTest* relay : rig_.deployment.followers(kSlowGroup)) {
      events.emplace(options_.slow_after_seconds,
                     [this, relay] { slowdowns_.emplace_back(*relay, Shortage::parse(options_.shortage)); });
    }
    return events;
  }

  void come_back() {
    const double from = own_ ? now() : await_return();
    std::vector<Returner> returners;
    for (const Observed& ship : ships_) returners.push_back({.ship = ship, .start = from});
    rig_.committer.take_latencies();
    figures_.forget_reads();
    report_.step("the ships returned, or begin to");
    for (const auto& [time, happen] : events_of_return(returners)) {
      if (from + time > now()) rig_.pass_time(from + time - now());
      happen();
    }
    if (!slowdowns_.empty()) rig_.pass_time(options_.hold_seconds);  // or all may seem in step still
    std::vector<Watcher*> watchers;
    std::vector<double> starts;
    for (const Returner& each : returners) {
      watchers.push_back(each.ship.watcher);
      starts.push_back(each.start);
    }
    const Seconds seconds = rig_.await_in_step(watchers, starts);
    Seconds of_sliced;
    for (size_t index = 0; index < returners.size(); ++index) {
      returners[index].seconds = seconds[index];
      if (ships_[index].has_slice()) of_sliced.push_back(seconds[index]);
    }
    const Histogram commits = rig_.committer.take_latencies();
    figures_.bystanders("away", left_, from);
    for (const std::string_view group : {kShipGroup, kSeaGroup}) {
      std::vector<Returner> alike = returners;
      std::erase_if(alike, [&](const Returner& each) { return each.ship.node->group != group; });
      figures_.returned(from, alike);
    }
    report_.figure("commits, with the hold", "{}", commits.summary());
    report_.headline("return.commit_max_ms", commits.max() * 1e3, 0);
    figures_.reads();
    figures_.bystanders("return", from, now());
    figures_.tree("end");
    slowdowns_.clear();
    if (own_ && !sliced_.empty() && !options_.shortcuts) traffic_.compare_with_logs(from, of_sliced);
  }

  void revive_primary() {
    report_.step("{}start the lost primary again", cue());
    if (own_) {
      rig_.primary().kill();
      rig_.primary().start();
    }
    rig_.deployment.lead_from_first_member();
  }

  void revive_victims() {
    if (victims_.empty()) return;
    report_.step("{}start the {} lost relays again", cue(), victims_.size());
    for (const Observed& victim : victims_) victim.node->kill();
    start(victims_);
  }

  [[nodiscard]] std::string_view cue() const { return own_ ? "" : "NOW: "; }

  Rig& rig_;
  const Options& options_;
  Report& report_;
  const Seeding seeding_;
  const bool own_ = options_.given_followers.empty();
  StatusLog primary_{rig_.primary().endpoint, 0.1};
  std::deque<StatusLog> logs_;
  std::vector<Observed> followers_;
  std::vector<Observed> ships_;
  std::vector<Observed> sliced_;
  std::vector<Observed> victims_;
  ConvoyReport figures_{rig_, primary_, followers_};
  ShipTraffic traffic_{rig_, sliced_};
  double cores_without_slices_ = 0;
  double left_ = 0;
  std::vector<uint64_t> left_at_step_;  // of each ship that has
  std::deque<Slowdown> slowdowns_;
};

}  // namespace

void prepare_convoy(Options& options) {
  if (options.relay_kill_fraction > 1 || options.slow_fraction > 1)
    fail(Code::kInvalid, "--kill-relays and --slow-relays take a fraction, from 0 to 1");
  if (Shortage::parse(options.shortage).of == Shortage::Of::kDisk && !options.own_computers)
    fail(Code::kInvalid, "only the relays of a crowd have disks that can be slowed");
  if (!options.shortcuts) return;
  // As in real-size.
  options.age_shifts = 0.1;
  options.primary_spare_mib = 1024;
}

void convoy(Rig& rig) { Convoy(rig, Convoy::Seeding::kMeasured).run(); }
void crowd(Rig& rig) { Convoy(rig, Convoy::Seeding::kAtOnce).run(); }

void at_sea(Rig& rig) { Convoy(rig, Convoy::Seeding::kSlices).run(); }

}  // namespace tidemark::bench
