// How long to wait for another machine: twice the longest that it has lately taken. A wait that runs out
// counts as well, so whatever can finish at all is soon given the time. Thread-safe.
#pragma once

#include <algorithm>
#include <mutex>

#include "io/environment.h"

namespace tidemark {

class Patience {
 public:
  explicit Patience(Duration least) : least_(least) {}

  [[nodiscard]] Duration limit(Instant now = Instant::clock::now()) const {
    const std::scoped_lock lock(mutex_);
    return std::clamp(2 * longest(now), least_, 8 * least_);
  }

  void note(Duration waited, Instant now = Instant::clock::now()) {
    const std::scoped_lock lock(mutex_);
    if (waited < longest(now)) return;
    longest_ = waited;
    forget_at_ = now + kMemory;
  }

 private:
  static constexpr Duration kMemory = std::chrono::hours(1);

  [[nodiscard]] Duration longest(Instant now) const { return now < forget_at_ ? longest_ : Duration(); }

  const Duration least_;
  mutable std::mutex mutex_;
  Duration longest_{};
  Instant forget_at_;
};

}  // namespace tidemark
