// The last hour of lag, so that the fleet page has a past to show when it is opened.
#pragma once

#include <chrono>
#include <deque>
#include <mutex>
#include <string>

#include "status/node_status.h"

namespace tidemark::server {

class LagHistory {
 public:
  static constexpr std::chrono::seconds kInterval{5};

  // Samples how far each connected follower lags beyond its pace.
  void record(const NodeStatus& status, uint64_t unix_ms);
  [[nodiscard]] std::string to_json() const;

 private:
  struct Sample {
    uint64_t unix_ms;
    uint64_t followers;
    uint64_t median_ms;
    uint64_t p99_ms;
    uint64_t worst_ms;
  };

  mutable std::mutex mutex_;
  std::deque<Sample> samples_;
};

}  // namespace tidemark::server
