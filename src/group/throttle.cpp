#include "group/throttle.h"

#include "fleet/context.h"

namespace tidemark::group {

void Throttle::begin(const Reading& reading, double allowed_bytes_per_second) {
  first_ = reading;
  readings_ = queued_readings_ = 0;
  allowed_bytes_per_second_ = allowed_bytes_per_second;
}

uint64_t Throttle::allowance(const Reading& reading) {
  const Duration passed = reading.now - first_.now;
  const auto bytes = static_cast<double>(reading.logged_bytes - first_.logged_bytes);
  if (reading.lacks_room || reading.divisor == 1 || first_.divisor == 1 ||
      (active() && passed >= 2 * reading.divisor * probe_)) {
    begin(reading, 0);
    return UINT64_MAX;
  }
  if (active())
    return static_cast<uint64_t>(
        std::max(0.0, allowed_bytes_per_second_ * to_seconds(passed + tick_) - bytes));

  ++readings_;
  queued_readings_ += reading.queued ? 1 : 0;
  if (passed < probe_) return UINT64_MAX;
  // A load that leaves no standing queue is never slowed, so a slow standby costs it nothing.
  const bool saturated = 4 * queued_readings_ >= 3 * readings_;
  // One that only just gains would take too long.
  const bool gains =
      static_cast<double>(reading.behind_bytes) + bytes / 4 < static_cast<double>(first_.behind_bytes);
  begin(reading, saturated && !gains ? bytes / to_seconds(passed) / reading.divisor : 0);
  return UINT64_MAX;
}

}  // namespace tidemark::group
