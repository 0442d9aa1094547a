// What the links of ships that hold slices carry, beside the log of the same keys.
#pragma once

#include "bench/scenarios/convoy_report.h"

namespace tidemark::bench {

class ShipTraffic {
 public:
  ShipTraffic(Rig& rig, const std::vector<Observed>& ships) : rig_(rig), ships_(ships) {}

  // Around a stretch in which all are in step.
  void begin_steady();
  void end_steady();
  // The logs take a core for a while, so call it last.
  void compare_with_logs(const std::vector<Returner>& returners);

 private:
  struct Stretch {
    double from = 0;
    double to = 0;
  };

  // For each ship, the bytes of its log in each of its stretches.
  [[nodiscard]] std::vector<std::array<double, 2>> log_bytes(
      const std::vector<std::array<Stretch, 2>>& stretches) const;

  Rig& rig_;
  const std::vector<Observed>& ships_;
  Stretch steady_;
  std::vector<uint64_t> packet_bytes_;
};

}  // namespace tidemark::bench
