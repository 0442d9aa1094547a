#pragma once

#include <atomic>

#include "io/environment.h"

namespace tidemark {

// Stands still until it is advanced. Thread-safe.
class SimClock final : public Clock {
 public:
  Instant now() override { return Instant(elapsed_.load()); }
  uint64_t unix_micros() override {
    const auto wall = kWallStart + elapsed_.load() + wall_error_.load();
    return static_cast<uint64_t>(std::chrono::duration_cast<std::chrono::microseconds>(wall).count());
  }

  // By one thread at a time.
  void advance(Duration by) { elapsed_ = elapsed_.load() + by; }
  // Moves the wall clock alone, either way.
  void jump(Duration by) { wall_error_ = wall_error_.load() + by; }

 private:
  static constexpr Duration kWallStart = std::chrono::seconds(1'800'000'000);

  std::atomic<Duration> elapsed_{std::chrono::hours(1)};
  std::atomic<Duration> wall_error_{Duration::zero()};
};

}  // namespace tidemark
