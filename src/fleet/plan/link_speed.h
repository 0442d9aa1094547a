// What is known of the speed of one follower's link. Rates are in bytes a second.
#pragma once

#include "fleet/context.h"

namespace tidemark {

struct LinkSpeed {
  Duration round_trip{};
  uint64_t cap = 0;   // the follower's, if any
  double lately = 0;  // what it has carried
  double full = 0;    // the same when data last queued for it
  // It, or the cap, is so slow that the slowest packing saves time.
  bool narrow = false;

  [[nodiscard]] uint64_t most() const { return cap != 0 ? cap : UINT64_MAX; }
  [[nodiscard]] uint64_t bytes_in(Duration time) const {
    return static_cast<uint64_t>(lately * to_seconds(time));
  }
  // `idle` says that it is waiting for the source, so that it could carry more than it has.
  [[nodiscard]] bool suits_stored_leaves(const CostModel& costs, bool idle) const {
    return cap == 0 && lately >= (idle ? costs.least_tried_link : costs.fast_link);
  }
  // Until data has had to queue for it, it is taken to carry at least the `usual`.
  [[nodiscard]] double likely(double usual) const {
    return std::min(std::max(full > 0 ? full : usual, lately), static_cast<double>(most()));
  }
};

}  // namespace tidemark
