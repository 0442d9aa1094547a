// A fleet is seeded under full load. Its ships leave one by one, and return. A crowd is the same on the field
// case's computers, where the ships are fed by a few relays. At sea, each ship holds a slice, and a convoy
// may have such ships too. Every machine of the run goes through all of this, and meets the others on the
// way.
#include "bench/room.h"
#include "bench/scenarios/convoy_trip.h"
#include "bench/scenarios/field_set_up.h"
#include "bench/scenarios/scenarios.h"
#include "bench/scenarios/ship_traffic.h"
#include "bench/slowdown.h"

namespace tidemark::bench {
namespace {

constexpr double kSnapshotKeptSeconds = 1800;  // at most

class Convoy {
 public:
  explicit Convoy(Rig& rig) : rig_(rig) {}

  void run() {
    if (drives_) rig_.load();
    if (drives_ && rig_.machines.several()) confirm_tokens();
    if (options_.shortcuts) seed_at_rest();
    if (drives_ && options_.kill_primary) rig_.follow_the_group();
    if (drives_) rig_.committer.start(rig_.rate());
    fleet_.observe();
    std::ranges::copy_if(fleet_.ships(), std::back_inserter(sliced_), &Observed::has_slice);
    seed();
    rig_.meet("the limits");
    report_.step("slow the ships' links to {}", options_.link);
    fleet_.set_limits(true);
    if (drives_) measure_steady();
    if (options_.calm_first) {
      report_.prefix_headlines("calm.");
      leave_and_return(rig_, fleet_, figures_, false);
      report_.prefix_headlines("");
    }
    std::vector<Returner> returners = leave_and_return(rig_, fleet_, figures_, true);
    std::erase_if(returners, [](const Returner& each) { return !each.ship.has_slice(); });
    // Folded commits are not those of the log.
    if (drives_ && !returners.empty() && !options_.shortcuts) traffic_.compare_with_logs(returners);
    rig_.meet("the end of the limits");
    fleet_.set_limits(false);
  }

 private:
  // The primary began as a restored copy, and feeds nobody until then. A group of 0.5.0 may need it twice.
  void confirm_tokens() {
    rig_.wait_until(options_.patience_seconds, "the primary to feed followers", [&] {
      rig_.primary().endpoint.connect().call({"TOKEN", "CONFIRM"});
      rig_.pass_time(0.5);
      return rig_.primary().info()["tokens_held"] == "0";
    });
  }

  void seed_at_rest() {
    if (drives_) age_nodes(rig_);
    std::vector<NodeUnderTest*> whole;
    for (const Observed& follower : fleet_.followers) {
      if (!follower.has_slice()) whole.push_back(follower.node);
    }
    if (options_.members == 1 && !rig_.machines.several()) copy_the_primary(rig_, whole);
    rig_.meet("the end of the load");
    report_.step("start the followers, with no load");
    for (NodeUnderTest* follower : whole) {
      if (follower->here) follower->start();
    }
    if (drives_) rig_.await_caught_up(whole);
  }

  void define_slices() {
    rig_.meet("the slices");
    for (const Observed& ship : sliced_) {
      if (ship.node->here) rig_.deployment.define_slice(*ship.node);
    }
    rig_.meet("the slices' tokens");
  }

  // The relays run alone first, which shows what the slices add to the primary's work.
  void seed_slices() {
    report_.step("start the relays");
    fleet_.start(fleet_.relays());
    rig_.pass_time(options_.seconds / 3);  // for the load's last checkpoint
    const double alone = now();
    rig_.pass_time(options_.seconds);
    if (drives_) cores_without_slices_ = fleet_.members[0].log->cores(alone, now());
    report_.step("define {} slices, and start their ships", sliced_.size());
    const double defining = timed([&] { define_slices(); });
    const auto [from, to] = fleet_.start(fleet_.ships());
    if (!drives_) return;
    report_.figure("defined in", "{:.1f} s", defining);
    report_.figure("the ships seeded in", "{:.1f} s", to - from);
  }

  void seed() {
    if (options_.slices) return seed_slices();
    define_slices();
    const std::span<const Observed> all(fleet_.followers);
    if (options_.shortcuts || options_.seed_at_once) {
      report_.step("{} the followers", options_.shortcuts ? "await" : "start");
      const auto [from, to] = fleet_.start(all);
      if (drives_ && !options_.shortcuts) report_.figure("all seeded in", "{:.1f} s", to - from);
      return;
    }
    report_.step("start one follower, {}", all.front().name());
    const auto [alone_from, alone_to] = fleet_.start(all.first(1));
    if (drives_) {
      report_.figure("one follower seeded in", "{:.1f} s", alone_to - alone_from);
      report_.headline("seed_one_s", alone_to - alone_from, 1);
    }
    if (all.size() == 1) return;
    if (drives_) await_end_of_snapshot(all.front().log->at(now()).bytes_received);

    report_.step("start the other {} followers", all.size() - 1);
    const auto [from, to] = fleet_.start(all.subspan(1));
    if (!drives_) return;
    report_.figure("the others seeded in", "{:.1f} s, or {:.2f} times as long", to - from,
                   (to - from) / (alone_to - alone_from));
    report_.headline("seed_all_s", to - from, 1);
    figures_.primary_cost("seed", from, to);
  }

  // Or the others would find it ready. Steps that are kept for paced followers stay.
  void await_end_of_snapshot(double bytes) {
    rig_.wait_until(kSnapshotKeptSeconds, "the primary to drop its snapshot", [&] {
      return std::strtod(rig_.primary().info()["spool_bytes"].c_str(), nullptr) < bytes / 2;
    });
  }

  void measure_steady() {
    rig_.pass_time(sliced_.empty() ? 2 * LagRecord::kInStepLag : options_.seconds / 3);
    report_.step("steady");
    const double settled = now();
    figures_.record_latencies();
    traffic_.begin_steady();
    rig_.pass_time(options_.seconds);
    traffic_.end_steady();
    if (options_.slices) {
      const double cores = fleet_.members[0].log->cores(settled, now()) - cores_without_slices_;
      report_.figure("the slices cost", "{:.2f} of the primary's cores, beside {:.2f}", cores,
                     cores_without_slices_);
      report_.headline("slices_cores", cores);
      figures_.bystanders("steady", settled, now());
    }
    figures_.steady(settled, now());
  }

  Rig& rig_;
  const Options& options_ = rig_.options;
  Report& report_ = rig_.report;
  const bool drives_ = rig_.machines.drives();
  ConvoyFleet fleet_{rig_};
  std::vector<Observed> sliced_;
  ConvoyReport figures_{rig_, fleet_};
  ShipTraffic traffic_{rig_, sliced_};
  double cores_without_slices_ = 0;
};

}  // namespace

void prepare_convoy(Options& options) {
  if (options.returning == 0) fail(Code::kInvalid, "a convoy needs ships: give --returning");
  if (options.workload != "voyages" && (options.slices || options.at_sea > 0))
    fail(Code::kInvalid, "only the workload voyages has slices");
  if (options.kill_primary && (options.members < 3 || options.no_etcd))
    fail(Code::kInvalid, "--kill-primary needs a group of three or more, with etcd");
  if (options.relay_kill_fraction > 1 || options.slow_fraction > 1)
    fail(Code::kInvalid, "--kill-relays and --slow-relays take a fraction, from 0 to 1");
  if (Shortage::parse(options.shortage).of == Shortage::Of::kDisk && !options.own_computers)
    fail(Code::kInvalid, "only the relays of a crowd have disks that can be slowed");
  if (options.machines.size() > 1) fit_to_own_machine(options);
  if (!options.shortcuts) return;
  // As in real-size.
  options.age_shifts = 0.1;
  options.primary_spare_mib = 1024;
}

void convoy(Rig& rig) { Convoy(rig).run(); }

}  // namespace tidemark::bench
