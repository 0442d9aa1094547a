// A convoy's nodes. Every machine knows all of them, and the driver watches them.
#pragma once

#include "bench/rig.h"
#include "bench/status_log.h"

namespace tidemark::bench {

constexpr std::string_view kDepotGroup = "depot";
constexpr std::string_view kShipGroup = "ship";
constexpr std::string_view kSeaGroup = "sea";        // ships with slices, in a convoy of others
constexpr std::string_view kVictimGroup = "victim";  // relays that are lost during the return
constexpr std::string_view kSlowGroup = "slow";      // relays that are slowed during it

struct Observed {
  NodeUnderTest* node = nullptr;
  // Only on the driver. A member has no watcher.
  Watcher* watcher = nullptr;
  StatusLog* log = nullptr;

  [[nodiscard]] const std::string& name() const { return node->name(); }
  [[nodiscard]] bool is_ship() const { return node->group == kShipGroup || node->group == kSeaGroup; }
  [[nodiscard]] bool has_slice() const { return !node->endpoint.slice.empty(); }
  [[nodiscard]] LinkShape link(const Options& options) const {
    return parse_link_shape(node->group == kSeaGroup ? options.sea_link : options.link);
  }
};

class ConvoyFleet {
 public:
  // Adds the followers, and starts none.
  explicit ConvoyFleet(Rig& rig);
  ConvoyFleet(const ConvoyFleet&) = delete;
  ~ConvoyFleet();

  // Once the load runs.
  void observe();
  // Those that do not run yet. On the driver, it returns when they began and when the last was in step.
  std::pair<double, double> start(std::span<const Observed> nodes);
  // The ships' links and the disks of this machine.
  void set_limits(bool on) const;

  [[nodiscard]] std::span<const Observed> relays() const { return std::span(followers).first(relays_); }
  [[nodiscard]] std::span<const Observed> ships() const { return std::span(followers).subspan(relays_); }

  std::vector<Observed> members;
  std::vector<Observed> followers;

 private:
  void add_relay(unsigned index);
  void add_ship(std::string_view group, const std::vector<std::string>& slice);

  Rig& rig_;
  const Options& options_;
  const unsigned relays_ = options_.followers - std::min(options_.followers, options_.returning);
  std::deque<StatusLog> logs_;
};

}  // namespace tidemark::bench
