// The figures of the convoy scenario. They come from the nodes' answers and status alone, so that the nodes
// may be on other machines.
#pragma once

#include "bench/rig.h"
#include "bench/status_log.h"

namespace tidemark::bench {

constexpr std::string_view kShipGroup = "ship";
constexpr std::string_view kSeaGroup = "sea";        // ships with slices, in a convoy of others
constexpr std::string_view kVictimGroup = "victim";  // relays that are lost during the return

struct Observed {
  NodeUnderTest* node = nullptr;
  Watcher* watcher = nullptr;
  StatusLog* log = nullptr;

  [[nodiscard]] bool is_ship() const { return node->group == kShipGroup || node->group == kSeaGroup; }
  [[nodiscard]] bool has_slice() const { return !node->endpoint.slice.empty(); }
  [[nodiscard]] LinkShape link(const Options& options) const {
    return parse_link_shape(node->group == kSeaGroup ? options.sea_link : options.link);
  }
  [[nodiscard]] bool is_victim() const { return node->group == kVictimGroup; }
};

class ConvoyReport {
 public:
  ConvoyReport(Rig& rig, const StatusLog& primary, const std::vector<Observed>& followers)
      : rig_(rig), report_(rig.report), primary_(primary), followers_(followers) {}

  // Lag, cores, the primary's cost and the tree, for a stretch in which everybody is there.
  void steady(double from, double to);
  // `seconds` has each ship's time to get in step. The ships are all of one group.
  void returned(double from, const std::vector<Observed>& ships,
                const std::vector<std::optional<double>>& seconds);
  // Of the followers that neither left nor were lost.
  void bystanders(std::string_view stretch, double from, double to);
  void primary_cost(std::string_view stretch, double from, double to);
  // Since the last call of either.
  void reads();
  void forget_reads();
  void tree(std::string_view moment);

 private:
  void explain(const Observed& ship, double from, double to);
  // Null if no follower relays at that address.
  [[nodiscard]] const StatusLog* relay_at(const std::string& address) const;

  Rig& rig_;
  Report& report_;
  const StatusLog& primary_;
  const std::vector<Observed>& followers_;
};

}  // namespace tidemark::bench
