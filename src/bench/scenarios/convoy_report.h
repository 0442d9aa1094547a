// The figures of a convoy, which only the driver prints.
#pragma once

#include "bench/node_states.h"
#include "bench/scenarios/convoy_fleet.h"

namespace tidemark::bench {

struct Returner {
  Observed ship;
  double start = 0;
  double shifts = 0;              // that it had missed
  std::optional<double> seconds;  // until it was in step
  uint64_t left_at_step = 0;
  std::string ticket;           // from just before its return; none with a slice, whose deltas are its own
  double own_bytes = INFINITY;  // of a delta for it alone
};

class ConvoyReport {
 public:
  ConvoyReport(Rig& rig, const ConvoyFleet& fleet) : rig_(rig), report_(rig.report), fleet_(fleet) {}

  // From now on, the relays that are to be lost or slowed do not count among the others.
  void expect_faults() { faults_ = true; }
  // Of commits and reads, from now until steady() or returned().
  void record_latencies();
  // For a stretch in which everybody is there.
  void steady(double from, double to);
  void returned(double from, std::vector<Returner> ships, const NodeStates& states);
  // Of the followers that neither left nor had a fault.
  void bystanders(std::string_view stretch, double from, double to);
  void primary_cost(std::string_view stretch, double from, double to);

 private:
  struct Latencies {
    double from = 0;
    Histogram commits;
    Histogram ships_reads;
    Histogram relays_reads;
  };

  [[nodiscard]] bool is_bystander(const Observed& follower) const {
    return !follower.is_ship() && (!faults_ || follower.node->group == kDepotGroup);
  }
  Latencies take_latencies(double from);
  // Ends the recording, and prints those that it had by that time.
  Latencies print_latencies(double to);
  void tree(std::string_view moment, double time);

  Rig& rig_;
  Report& report_;
  const ConvoyFleet& fleet_;
  bool faults_ = false;
  double steady_commit_p99_ms_ = 0;
  // In pieces, since only the hold tells when a return has ended.
  std::vector<Latencies> latencies_;
  std::jthread recorder_;
};

}  // namespace tidemark::bench
