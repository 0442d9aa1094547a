// One ship's return, as its status showed it.
#pragma once

#include <array>

#include "bench/status_log.h"

namespace tidemark::bench {

struct ShipReturn {
  enum Phase : uint8_t { kJoined, kFirstByte, kReceived, kApplied, kInStep };
  static constexpr std::array<std::string_view, 5> kPhases{"Joined", "First byte", "Received", "Applied",
                                                           "In step"};

  // `samples` cover the time from `start` to `end`. The ship had missed the versions up to `missed`.
  static ShipReturn from(const std::vector<StatusSample>& samples, double start, double end, double missed);

  [[nodiscard]] double seconds() const { return ends[kInStep] - start; }
  [[nodiscard]] double begin_of(size_t phase) const { return phase == 0 ? start : ends.at(phase - 1); }

  double start = 0;
  std::array<double, kPhases.size()> ends{};
  double kept_bytes = 0;  // that brought it all that it had missed
  double thrown_bytes = 0;
  std::string source;  // of the last of them
};

}  // namespace tidemark::bench
