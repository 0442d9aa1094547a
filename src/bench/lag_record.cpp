#include "bench/lag_record.h"

#include <algorithm>
#include <cmath>

namespace tidemark::bench {

size_t LagRecord::ticks_before(double time) const {
  return static_cast<size_t>(std::max(0.0, std::ceil((time - first_tick_) / interval_)));
}

Histogram LagRecord::lags(double from, double to, double present) const {
  Histogram lags;
  for (size_t index = ticks_before(from); index < ticks_before(std::min(to, present)); ++index) {
    lags.add(lag(index, present));
  }
  return lags;
}

std::optional<double> LagRecord::in_step_since(double from, double to, double present) const {
  const size_t first = ticks_before(from);
  const size_t end = ticks_before(std::min(to, present));
  if (seen_.size() < first || (seen_.size() < end && present - next_tick() > limit_)) return std::nullopt;
  double since = first > 0 ? std::max(from, seen_[first - 1]) : from;
  for (size_t index = first; index < std::min(end, seen_.size()); ++index) {
    if (seen_[index] - tick(index) > limit_) since = seen_[index];
  }
  return since;
}

std::optional<double> LagRecord::first_late(double from, double to, double present) const {
  for (size_t index = ticks_before(from); index < ticks_before(std::min(to, present)); ++index) {
    if (lag(index, present) > limit_) return tick(index);
  }
  return std::nullopt;
}

double LagRecord::longest_out_of_step(double from, double to, double present) const {
  double longest = 0;
  double began = 0;
  double ended = -1;
  for (size_t index = ticks_before(from); index < ticks_before(std::min(to, present)); ++index) {
    if (lag(index, present) <= limit_) continue;
    if (tick(index) + limit_ > ended) began = tick(index) + limit_;
    ended = tick(index) + lag(index, present);
    longest = std::max(longest, ended - began);
  }
  return longest;
}

}  // namespace tidemark::bench
