// When each tick became visible. A tick that has not yet is late by at least the time since.
#pragma once

#include <optional>
#include <vector>

#include "bench/histogram.h"

namespace tidemark::bench {

class LagRecord {
 public:
  static constexpr double kInStepLag = 2;
  static constexpr double kInStepLagAtSea = 15;

  LagRecord(double first_tick, double interval, double limit = kInStepLag)
      : first_tick_(first_tick), interval_(interval), limit_(limit) {}

  [[nodiscard]] double interval() const { return interval_; }
  [[nodiscard]] double next_tick() const { return tick(seen_.size()); }
  void see_next_tick(double time) { seen_.push_back(time); }

  // The lags of the ticks in [from, to), as known at `present`.
  [[nodiscard]] Histogram lags(double from, double to, double present) const;
  // The time from which the follower showed all that was committed before `from`, and then no version
  // older than the limit for the ticks up to `to`. Nothing if it has not got there.
  [[nodiscard]] std::optional<double> in_step_since(double from, double to, double present) const;
  // The first tick in [from, to) whose lag is over the limit.
  [[nodiscard]] std::optional<double> first_late(double from, double to, double present) const;
  // The longest time for which it showed a version older than the limit, for the ticks in [from, to).
  [[nodiscard]] double longest_out_of_step(double from, double to, double present) const;

 private:
  [[nodiscard]] double tick(size_t index) const {
    return first_tick_ + interval_ * static_cast<double>(index);
  }
  [[nodiscard]] double lag(size_t index, double present) const {
    return (index < seen_.size() ? seen_[index] : present) - tick(index);
  }
  [[nodiscard]] size_t ticks_before(double time) const;

  double first_tick_;
  double interval_;
  double limit_;
  std::vector<double> seen_;
};

}  // namespace tidemark::bench
