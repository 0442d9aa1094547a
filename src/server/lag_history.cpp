#include "server/lag_history.h"

#include <algorithm>
#include <vector>

namespace tidemark::server {

void LagHistory::record(const NodeStatus& status, uint64_t unix_ms) {
  std::vector<uint64_t> lags;
  for (const FollowerRow& row : status.fleet) {
    if (row.state != NodeState::kAbsent && row.state != NodeState::kOffline)
      lags.push_back(row.lag_ms - std::min(row.lag_ms, row.pace_ms));
  }
  std::ranges::sort(lags);
  const auto percentile = [&](size_t percent) {
    return lags.empty() ? 0 : lags[(lags.size() * percent + 99) / 100 - 1];
  };
  const std::scoped_lock lock(mutex_);
  samples_.push_back({unix_ms, lags.size(), percentile(50), percentile(99), percentile(100)});
  if (std::cmp_greater(samples_.size(), std::chrono::hours(1) / kInterval)) samples_.pop_front();
}

std::string LagHistory::to_json() const {
  const std::scoped_lock lock(mutex_);
  std::string json = "[";
  for (const Sample& sample : samples_) {
    json += fmt::format(R"({}{{"time_ms":{},"followers":{},"median_ms":{},"p99_ms":{},"worst_ms":{}}})",
                        json.size() > 1 ? "," : "", sample.unix_ms, sample.followers, sample.median_ms,
                        sample.p99_ms, sample.worst_ms);
  }
  return json + "]";
}

}  // namespace tidemark::server
