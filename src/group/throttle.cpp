#include "group/throttle.h"

#include "fleet/context.h"

namespace tidemark::group {

bool Gain::take(const Reading& reading, uint64_t most_bytes) {
  const Reading last = std::exchange(last_, reading).value_or(reading);
  const auto rise = [](uint64_t from, uint64_t to) { return to - std::min(from, to); };
  lead_bytes_ += rise(last.refill_bytes, reading.refill_bytes);
  if (last.applied_bytes && reading.applied_bytes)
    lead_bytes_ += rise(*last.applied_bytes, *reading.applied_bytes);
  const uint64_t logged = reading.logged_bytes - last.logged_bytes;
  lead_bytes_ = std::min(rise(logged + logged / 4, lead_bytes_), most_bytes);
  return lead_bytes_ > 0;
}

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
  const auto allowed = [&](Duration since_first, double taken) {
    const double share = allowed_bytes_per_second_ * to_seconds(since_first + tick_);
    return active() ? static_cast<uint64_t>(std::max(0.0, share - taken)) : UINT64_MAX;
  };
  if (active()) return allowed(passed, bytes);

  ++readings_;
  queued_readings_ += reading.queued ? 1 : 0;
  if (passed < probe_) return UINT64_MAX;
  // A load that leaves no standing queue is never slowed, so a slow standby costs it nothing.
  const bool saturated = 4 * queued_readings_ >= 3 * readings_;
  begin(reading, saturated && !reading.gaining ? bytes / to_seconds(passed) / reading.divisor : 0);
  return allowed({}, 0);
}

}  // namespace tidemark::group
