// The figures of the convoy scenario. They come from the nodes' answers and status alone, so that the nodes
// may be on other machines.
#pragma once

#include "bench/rig.h"
#include "bench/ship_return.h"

namespace tidemark::bench {

constexpr std::string_view kShipGroup = "ship";
constexpr std::string_view kSeaGroup = "sea";        // ships with slices, in a convoy of others
constexpr std::string_view kVictimGroup = "victim";  // relays that are lost during the return
constexpr std::string_view kSlowGroup = "slow";      // relays that are slowed during it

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

struct Returner {
  Observed ship;
  double start = 0;
  double shifts = 0;              // that it had missed
  std::optional<double> seconds;  // until it was in step
};

class ConvoyReport {
 public:
  ConvoyReport(Rig& rig, const StatusLog& primary, const std::vector<Observed>& followers)
      : rig_(rig), report_(rig.report), primary_(primary), followers_(followers) {}

  // Lag, cores, the primary's cost and the tree, for a stretch in which everybody is there.
  void steady(double from, double to);
  // The ships are all of one group.
  void returned(double from, const std::vector<Returner>& ships);
  // Of the followers that neither left nor were lost.
  void bystanders(std::string_view stretch, double from, double to);
  void primary_cost(std::string_view stretch, double from, double to);
  // Since the last call of either.
  void reads();
  void forget_reads();
  void tree(std::string_view moment);

 private:
  struct Row;
  void list_ships(const std::vector<Row>& rows) const;
  void list_sources(double from, double to) const;
  void explain(const Row& row);
  [[nodiscard]] std::string encoder_of(const ShipReturn& found) const;
  void find_relays();
  // The primary's, if no follower relays at that address.
  [[nodiscard]] const StatusLog& source_at(const std::string& address) const;

  Rig& rig_;
  Report& report_;
  const StatusLog& primary_;
  const std::vector<Observed>& followers_;
  std::map<std::string, const StatusLog*> relays_;  // by fleet address
};

}  // namespace tidemark::bench
