// A fleet is seeded under full load. Its ships leave one by one, and return together. The benchmark does that
// to processes of its own. With given followers it says what is due, and sees from their status when it is
// done. A crowd is the same on the field case's computers, where the ships are fed by a few relays.
// At sea, each ship holds a slice, and a convoy may have such ships too.
#include <cmath>
#include <csignal>

#include "bench/scenarios/convoy_report.h"
#include "bench/scenarios/scenarios.h"
#include "bench/scenarios/ship_traffic.h"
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
    if (options_.kill_primary) rig_.follow_the_group();
    rig_.committer.start(rig_.rate());
    observe();
    rig_.pass_time(1);  // so that each watcher has commits to wait for
    seed();
    limit_disks({options_.disk_iops, options_.disk_mb_per_second * 1'000'000});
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
    const auto victims = static_cast<unsigned>(std::ceil(options_.relay_kill_fraction * relays));
    for (unsigned index = 0; index < relays; ++index) {
      const bool victim = index * victims % relays < victims;
      rig_.deployment.add_follower(std::string(victim ? kVictimGroup : "depot"), Route::kRelay);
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
      if (own_) follower.node->start();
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
    if (std::ranges::all_of(all, [](const Observed& each) { return each.log->at(now()).time > 0; })) {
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

  void leave() {
    const double shift = static_cast<double>(rig_.commits_away()) / rig_.rate();
    const double leaving =
        std::min(kLongestDeparture, rig_.shift_commits() / rig_.rate() * kDepartureShareOfShift);
    const bool hurried = options_.lead_in_seconds > 0 && options_.lead_in_seconds < shift;
    report_.step("{}cut the ships off one by one over {:.0f} s{}", cue(), leaving,
                 hurried ? "" : fmt::format(", and let all back {:.0f} s after the last", shift));
    left_ = now();
    for (const Observed& ship : own_ ? ships_ : std::vector<Observed>()) {
      rig_.pass_time(leaving / static_cast<double>(ships_.size()));
      ship.node->link->set_state(LinkState::kSilent);
    }
    if (!own_) {
      wait_until(kOperatorSeconds, "every ship to be away", [&] {
        return std::ranges::all_of(ships_,
                                   [](const Observed& ship) { return ship.log->at(now()).source.empty(); });
      });
      report_.step("every ship is away");
    }
    if (hurried) commit_flat_out(shift - options_.lead_in_seconds);
    if (own_) rig_.pass_time(hurried ? options_.lead_in_seconds : shift);
  }

  // The relays catch up before the ordinary load goes on.
  void commit_flat_out(double seconds_of_load) {
    rig_.committer.start(Committer::kFlatOut, static_cast<uint64_t>(seconds_of_load * rig_.rate()));
    rig_.committer.finish();
    std::vector<NodeUnderTest*> relays;
    for (const Observed& follower : followers_) {
      if (!follower.is_ship()) relays.push_back(follower.node);
    }
    rig_.await_caught_up(relays);
    rig_.committer.start(rig_.rate());
    left_ = now();
    report_.step("{}let all ships back in {:.0f} s", cue(), options_.lead_in_seconds);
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

  void come_back() {
    const double from = own_ ? now() : await_return();
    std::vector<Watcher*> watchers;
    double least_away = INFINITY;
    double most_away = 0;
    for (const Observed& ship : ships_) {
      if (own_) ship.node->link->set_state(LinkState::kUp);
      watchers.push_back(ship.watcher);
      const double missed = static_cast<double>(rig_.timeline.version_at(from)) - ship.log->at(from).version;
      least_away = std::min(least_away, missed / rig_.shift_commits());
      most_away = std::max(most_away, missed / rig_.shift_commits());
    }
    rig_.committer.take_latencies();
    figures_.forget_reads();
    figures_.bystanders("away", left_, from);
    report_.step("the ships returned at {:.2f} s, {:.2f} to {:.2f} shifts behind", from, least_away,
                 most_away);
    if (own_ && (!victims_.empty() || options_.kill_primary)) {
      rig_.pass_time(from + options_.kill_after_seconds - now());
      // A machine that loses power closes no connection, and its followers are slow to notice that.
      for (const Observed& victim : victims_) victim.node->process->signal(SIGSTOP);
      if (options_.kill_primary) rig_.primary().process->signal(SIGSTOP);
    }
    const auto seconds = rig_.await_in_step(watchers, from);
    const auto seconds_of = [&](const std::vector<Observed>& some) {
      Seconds found;
      for (const Observed& ship : some)
        found.push_back(seconds.at(std::ranges::find(watchers, ship.watcher) - watchers.begin()));
      return found;
    };
    for (const std::string_view group : {kShipGroup, kSeaGroup}) {
      std::vector<Observed> alike = ships_;
      std::erase_if(alike, [&](const Observed& ship) { return ship.node->group != group; });
      figures_.returned(from, alike, seconds_of(alike));
    }
    const Histogram commits = rig_.committer.take_latencies();
    report_.figure("commits, with the hold", "{}", commits.summary());
    report_.headline("return.commit_max_ms", commits.max() * 1e3, 0);
    figures_.reads();
    figures_.bystanders("return", from, now());
    figures_.tree("end");
    if (own_ && !sliced_.empty()) traffic_.compare_with_logs(from, seconds_of(sliced_));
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
};

}  // namespace

void convoy(Rig& rig) { Convoy(rig, Convoy::Seeding::kMeasured).run(); }
void crowd(Rig& rig) { Convoy(rig, Convoy::Seeding::kAtOnce).run(); }

void at_sea(Rig& rig) { Convoy(rig, Convoy::Seeding::kSlices).run(); }

}  // namespace tidemark::bench
