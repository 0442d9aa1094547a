#include "fleet/uplink/lost_time.h"

#include "fleet/context.h"

namespace tidemark {

std::optional<Duration> LostTime::shown_by(const Heartbeat& heartbeat, Instant now) {
  drifts_ = false;
  if (!start_) return std::nullopt;
  const auto& [first, asked] = *start_;
  if (heartbeat.run != first.run || heartbeat.uptime_ms < first.uptime_ms) return std::nullopt;
  const Duration counted = now - asked;
  const Duration lost = from_millis(heartbeat.uptime_ms - first.uptime_ms) - counted;
  const Duration unexplained = lost - counted / tuning_.drift_one_in;
  drifts_ = unexplained > tuning_.least_lost_time / 4;
  if (unexplained <= tuning_.least_lost_time || std::exchange(told_, true)) return std::nullopt;
  return lost;
}

void LostTime::compare_from(const Heartbeat& heartbeat, Instant asked) {
  start_ = {heartbeat, asked};
  drifts_ = told_ = false;
}

}  // namespace tidemark
