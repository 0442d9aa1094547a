#include "group/throttle.h"

#include "fleet/context.h"

namespace tidemark::group {

void Throttle::begin(const Reading& reading, double allowed_bytes_per_second) {
  first_ = reading;
  readings_ = queued_readings_ = 0;
  allowed_bytes_per_second_ = allowed_bytes_per_second;
}

bool Throttle::holds(const Reading& reading) {
  const Duration passed = reading.now - first_.now;
  const auto bytes = static_cast<double>(reading.logged_bytes - first_.logged_bytes);
  if (reading.lacks_room || reading.divisor == 1 || first_.divisor == 1 ||
      (active() && passed >= 2 * reading.divisor * probe_)) {
    begin(reading, 0);
    return false;
  }
  if (active()) return bytes > allowed_bytes_per_second_ * to_seconds(passed);

  ++readings_;
  queued_readings_ += reading.queued ? 1 : 0;
  if (passed < probe_) return false;
  // A load that leaves no standing queue is never slowed, so a slow standby costs it nothing.
  const bool saturated = 4 * queued_readings_ >= 3 * readings_;
  begin(reading, saturated ? bytes / to_seconds(passed) / reading.divisor : 0);
  return false;
}

}  // namespace tidemark::group
