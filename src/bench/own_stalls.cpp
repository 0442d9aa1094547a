#include "bench/own_stalls.h"

#include <algorithm>

namespace tidemark::bench {

double OwnStalls::seconds_since(double from) const {
  const std::lock_guard lock(mutex_);
  const double present = now();
  double seconds = present - due_ >= least_ ? std::max(0.0, present - std::max(from, due_)) : 0;
  for (auto stall = stalls_.rbegin(); stall != stalls_.rend() && stall->second > from; ++stall)
    seconds += stall->second - std::max(from, stall->first);
  return seconds;
}

void OwnStalls::run(const std::stop_token& stop) {
  for (const double interval = least_ / 4; !stop.stop_requested(); sleep_for(interval)) {
    const std::lock_guard lock(mutex_);
    const double present = now();
    if (present - due_ >= least_) stalls_.emplace_back(due_, present);
    due_ = present + interval;
  }
}

}  // namespace tidemark::bench
