// A point in time on this node, kept so that the time since then is not understated.
#pragma once

#include <algorithm>

#include "io/environment.h"

namespace tidemark {

// A hypervisor can stop the steady clock and then put only the wall clock right, so either may tell the age.
struct Moment {
  static Moment now(Clock& clock) {
    const Instant steady = clock.now();
    return {steady, std::chrono::microseconds(clock.unix_micros()) - steady.time_since_epoch()};
  }

  [[nodiscard]] Moment after(Duration duration) const { return {steady + duration, wall_lead}; }
  [[nodiscard]] Duration age_at(const Moment& later) const {
    return later.steady - steady + std::max(later.wall_lead - wall_lead, Duration::zero());
  }

  Instant steady;
  Duration wall_lead{};
};

}  // namespace tidemark
