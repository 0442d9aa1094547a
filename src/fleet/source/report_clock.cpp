#include "fleet/source/report_clock.h"

#include <algorithm>

#include "fleet/context.h"

namespace tidemark {
namespace {

// Two clocks are taken to drift apart by up to one part in this many.
constexpr int kDrift = 10'000;

}  // namespace

Duration ReportClock::age(const ReportDate& date, Instant now) {
  // The pulse was sent before it was read, and the report made before now.
  const Duration least = from_millis(date.pulse_stamp) - from_millis(date.pulse_read_ms);
  const Duration most = now.time_since_epoch() - from_millis(date.made_ms);
  lead_ = std::min(most, lead_ ? std::max(least, *lead_ - (now - last_) / kDrift) : least);
  last_ = now;
  return most - *lead_;
}

}  // namespace tidemark
