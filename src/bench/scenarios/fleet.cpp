// Many followers, each with a reader, through a series of phases.
#include "bench/scenarios/fleet_phase.h"
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

constexpr double kProbesPerSecond = 2000;  // over the whole fleet
constexpr double kDepartureShare = 0.2;    // of the time away, over which departures are spread
constexpr std::string_view kShips = "ship";
constexpr std::string_view kVictims = "victim";

class FleetRun {
 public:
  explicit FleetRun(Rig& rig) : rig_(rig), options_(rig.options), report_(rig.report) {}

  void run() {
    rig_.load();
    start_followers();
    const std::vector<NodeUnderTest*> followers = rig_.deployment.followers();
    rig_.committer.start(rig_.rate());
    const double interval = std::max(0.02, static_cast<double>(followers.size()) / kProbesPerSecond);
    for (const NodeUnderTest* follower : followers) {
      groups_[follower->group].push_back(&rig_.watch(*follower, interval));
    }
    rig_.pass_time(3);
    cause_phases();
    for (const Phase& phase : phases_) report_phase(rig_, phase, groups_);
    report_.step("over the whole run");
    for (const auto& [group, watchers] : groups_) report_costs(group);
  }

 private:
  using Meters = std::map<const NodeUnderTest*, Meter>;

  void start_followers() {
    const unsigned relays = options_.followers - std::min(options_.followers, options_.returning);
    const auto victims = static_cast<unsigned>(std::ceil(options_.relay_kill_fraction * relays));
    // Victims join between depots, so that they are found at every depth of the tree.
    report_.step("seeding {} relays by snapshot", relays);
    const double began = now();
    for (unsigned index = 0; index < relays; ++index) {
      const bool victim = index * victims % relays < victims;
      rig_.deployment.add_follower(victim ? std::string(kVictims) : "depot", Route::kRelay).start();
    }
    rig_.await_caught_up(rig_.deployment.followers());
    report_.figure("all seeded after", "{:.1f} s", now() - began);
    report_.headline("seeded_s", now() - began);
    report_encoding({});
    for (NodeUnderTest* ship : rig_.seed(options_.returning, std::string(kShips), Route::kLinkToAnywhere)) {
      ship->link->set_shape(parse_link_shape(options_.link));
    }
    for (const NodeUnderTest* follower : rig_.deployment.followers()) meters_[follower] = follower->meter();
  }

  template <class Body>
  void phase(const std::string& name, Body body) {
    report_.step("{}", name);
    const Meter before = rig_.primary().meter();
    rig_.committer.take_latencies();
    body();
    phases_.push_back(
        {name, before.time, now(), rig_.committer.take_latencies(), rig_.primary().meter() - before});
    rig_.pass_time(kGapSeconds);
  }

  void cause_phases() {
    phase("steady", [&] { rig_.pass_time(options_.seconds); });
    if (options_.returning > 0) send_ships_away_and_back();
    if (options_.relay_kill_fraction > 0) {
      const std::vector<NodeUnderTest*> victims = rig_.deployment.followers(kVictims);
      phase("relays_killed", [&] {
        for (NodeUnderTest* victim : victims) victim->kill();
        rig_.pass_time(options_.seconds);
      });
      phase("relays_back", [&] {
        for (NodeUnderTest* victim : victims) victim->start();
        rig_.await_in_step(groups_[std::string(kVictims)], now());
      });
    }
    if (options_.kill_primary) {
      rig_.primary().kill();
      rig_.pass_time(2);
      rig_.primary().start();
      rig_.deployment.lead_from_first_member();
      rig_.primary().await_serving(options_.give_up_seconds);
      phase("primary_back", [&] { rig_.pass_time(options_.seconds); });
    }
  }

  void send_ships_away_and_back() {
    const std::vector<NodeUnderTest*> ships = rig_.deployment.followers(kShips);
    const double away = static_cast<double>(rig_.commits_away()) / rig_.rate();
    phase("away", [&] {
      for (NodeUnderTest* ship : ships) {
        ship->link->set_state(LinkState::kCut);
        sleep_for(away * kDepartureShare / static_cast<double>(ships.size()));
      }
      rig_.pass_time(away - kGapSeconds);
    });
    std::vector<uint64_t> bytes;
    Meters before{{&rig_.primary(), rig_.primary().meter()}};
    for (const NodeUnderTest* node : rig_.deployment.followers()) before[node] = node->meter();
    phase("return", [&] {
      const double start = now();
      for (NodeUnderTest* ship : ships) {
        bytes.push_back(ship->link->bytes());
        ship->link->set_state(LinkState::kUp);
      }
      const auto seconds = rig_.await_in_step(groups_[std::string(kShips)], start);
      if (std::ranges::count(seconds, std::optional<double>()) > 0)
        report_.problem("a ship did not get in step");
    });
    for (size_t index = 0; index < ships.size(); ++index)
      bytes[index] = ships[index]->link->bytes() - bytes[index];
    const auto [least, most] = std::ranges::minmax(bytes);
    report_.figure("bytes to a ship, hold too", "{:.1f} to {:.1f} MB", static_cast<double>(least) / kMb,
                   static_cast<double>(most) / kMb);
    report_encoding(std::move(before));
  }

  // The work of the primary and the relays since those readings, or since they started.
  void report_encoding(Meters before) {
    const Meter primary = rig_.primary().meter() - before[&rig_.primary()];
    double bodies = 0;
    std::vector<double> seconds;
    for (const NodeUnderTest* node : rig_.deployment.followers()) {
      if (node->group == kShips || node->group == "member") continue;
      const Meter used = node->meter() - before[node];
      bodies += used.bodies_encoded;
      seconds.push_back(used.cpu_seconds);
    }
    report_.figure("bodies encoded", "{} by the primary, {} by relays", primary.bodies_encoded, bodies);
    report_.figure("the primary took", "{:.2f} s of processor time, and sent {:.1f} MB", primary.cpu_seconds,
                   primary.fleet_bytes_sent / kMb);
    if (seconds.empty()) return;
    std::ranges::sort(seconds);
    report_.figure("a relay took",
                   "{:.2f} s of processor time at least, {:.2f} at the median and {:.2f} at most",
                   seconds.front(), seconds[seconds.size() / 2], seconds.back());
  }

  void report_costs(const std::string& group) {
    double snapshots = 0;
    double most_cores = 0;
    Usage most;
    for (const NodeUnderTest* follower : rig_.deployment.followers(group)) {
      const Meter now = follower->meter();
      const Meter before = meters_[follower];
      // A restarted process counts from zero.
      const bool restarted = group == kVictims || now.fleet_bytes_received < before.fleet_bytes_received;
      snapshots += restarted ? now.snapshots : (now - before).snapshots;
      const Usage usage = follower->process->usage();
      most_cores = std::max(most_cores, (now - before).cores());
      most.peak_resident_bytes = std::max(most.peak_resident_bytes, usage.peak_resident_bytes);
      most.threads = std::max(most.threads, usage.threads);
    }
    report_.figure(group + " snapshots", "{}", snapshots);
    report_.headline(group + ".snapshots", snapshots, 0);
    if (most.threads == 0) return;
    report_.figure(group + " cost, at most", "{:.3f} cores, {:.0f} MB of memory, {} threads", most_cores,
                   most.peak_resident_bytes / kMb, most.threads);
  }

  Rig& rig_;
  const Options& options_;
  Report& report_;
  WatchersByGroup groups_;
  Meters meters_;
  std::vector<Phase> phases_;
};

}  // namespace

void fleet(Rig& rig) { FleetRun(rig).run(); }

}  // namespace tidemark::bench
