#include "bench/scenarios/convoy_fleet.h"

#include "bench/scenarios/scenarios.h"
#include "bench/slowdown.h"
#include "workload/voyages.h"

namespace tidemark::bench {
namespace {

constexpr double kProbesPerSecondAndKind = 2000;  // over each kind of follower
constexpr double kSeaInterval = 0.5;              // or their probes would double the driver's traffic
constexpr double kMostAskedOften = 250;           // followers, for their status

std::vector<std::string> slice_of(unsigned ship) {
  return {std::string(workload::kPortsPrefix), workload::voyage_prefix(ship % workload::kVoyages)};
}

// Whether this is one of a fraction that is spread evenly over `count`, from the first on.
bool is_among(double fraction, unsigned index, unsigned count) {
  const auto chosen = static_cast<unsigned>(std::ceil(fraction * count));
  return index * chosen % count < chosen;
}

}  // namespace

ConvoyFleet::ConvoyFleet(Rig& rig) : rig_(rig), options_(rig.options) {
  for (NodeUnderTest* member : rig.deployment.members()) members.push_back({member});
  for (unsigned index = 0; index < relays_; ++index) add_relay(index);
  for (unsigned index = 0; index < options_.returning; ++index)
    add_ship(kShipGroup, options_.slices ? slice_of(index) : std::vector<std::string>());
  for (unsigned index = 0; index < options_.at_sea; ++index) add_ship(kSeaGroup, slice_of(index));
}

ConvoyFleet::~ConvoyFleet() {
  for (StatusLog& log : logs_) log.request_stop();
}

void ConvoyFleet::add_relay(unsigned index) {
  // Where some are lost, the slow ones begin with the second.
  const unsigned place = options_.relay_kill_fraction > 0 ? (index + relays_ - 1) % relays_ : index;
  const std::string group(is_among(options_.relay_kill_fraction, index, relays_) ? kVictimGroup
                          : is_among(options_.slow_fraction, place, relays_)     ? kSlowGroup
                                                                                 : kDepotGroup);
  const bool by_link = group == kSlowGroup && Shortage::parse(options_.shortage).of == Shortage::Of::kLink;
  followers.push_back(
      {&rig_.deployment.add_follower(group, by_link ? Route::kRelayBehindLink : Route::kRelay)});
}

void ConvoyFleet::add_ship(std::string_view group, const std::vector<std::string>& slice) {
  NodeUnderTest& ship = rig_.deployment.add_follower(std::string(group), Route::kLinkToAnywhere, slice);
  if (!slice.empty()) ship.command.push_back("--pace=" + options_.ship_pace);
  followers.push_back({&ship});
}

void ConvoyFleet::observe() {
  if (!rig_.machines.drives()) return;
  for (Observed& member : members) member.log = &logs_.emplace_back(member.node->endpoint, 0.1);
  const double least = options_.own_computers ? kSlowDiskWatchInterval : 0.02;
  for (Observed& follower : followers) {
    const NodeUnderTest& node = *follower.node;
    const auto alike =
        static_cast<double>(rig_.deployment.followers(follower.is_ship() ? node.group : "").size());
    const double rarer = std::max(follower.has_slice() ? 3.0 : 1.0, alike / kMostAskedOften);
    follower.log = &logs_.emplace_back(node.endpoint, rarer * (follower.is_ship() ? 0.1 : 0.5));
    follower.watcher = &rig_.watch(
        node, std::max(node.group == kSeaGroup ? kSeaInterval : least, alike / kProbesPerSecondAndKind));
  }
  rig_.pass_time(1);  // so that each watcher has commits to wait for
}

std::pair<double, double> ConvoyFleet::start(std::span<const Observed> nodes) {
  rig_.meet("the start of followers");
  const double began = now();
  for (const Observed& follower : nodes) {
    if (follower.node->here && !follower.node->process) follower.node->start();
  }
  double ended = began;
  if (!rig_.machines.drives()) return {began, ended};
  const double limit = options_.give_up_seconds + static_cast<double>(options_.trace.size_mb) / 5;
  for (const Observed& follower : nodes) {
    rig_.wait_until(began + limit - now(), follower.name() + " to get in step", [&] {
      const std::optional<double> since = follower.watcher->in_step_since(began, now());
      if (!since || now() - *since <= 2 * LagRecord::kInStepLag) return false;
      ended = std::max(ended, *since);
      return true;
    });
  }
  return {began, ended};
}

void ConvoyFleet::set_limits(bool on) const {
  const DiskSpeed speed =
      on ? DiskSpeed{options_.disk_iops, options_.disk_mb_per_second * 1'000'000} : DiskSpeed();
  for (const Observed& follower : followers) {
    if (follower.node->computer) follower.node->computer->limit_disk(speed);
    if (follower.is_ship() && follower.node->here)
      follower.node->link->set_shape(on ? follower.link(options_) : LinkShape());
  }
  for (const Observed& member : members) {
    if (!member.node->computer || options_.primary_disk_iops == 0) continue;
    member.node->computer->limit_disk(
        {speed.operations_per_second == 0 ? 0 : options_.primary_disk_iops, speed.bytes_per_second});
  }
}

}  // namespace tidemark::bench
