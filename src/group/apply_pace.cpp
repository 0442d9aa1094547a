#include "group/apply_pace.h"

#include "fleet/context.h"

namespace tidemark::group {

bool ApplyPace::holds(const Reading& reading) {
  if (reading.waiting_bytes == 0 ||
      (!lately_.empty() && reading.applied_bytes < lately_.back().applied_bytes))
    lately_.clear();
  lately_.push_back(reading);
  while (reading.now - lately_.front().now > tuning_.patience) lately_.pop_front();
  const Duration span = reading.now - lately_.front().now;
  const auto applied = static_cast<double>(reading.applied_bytes - lately_.front().applied_bytes);
  // One that applies nothing has no pace, and waiting for it would only stop the commits.
  const bool slow =
      span >= tuning_.silence + 2 * reading.round_trip && applied > 0 &&
      static_cast<double>(reading.waiting_bytes) * to_seconds(span) > applied * to_seconds(tuning_.patience);
  if (slow) return brake_.holds({reading.now, reading.logged_bytes, reading.applied_bytes}, {});
  brake_ = {};
  return false;
}

}  // namespace tidemark::group
