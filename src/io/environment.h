// What logic may know of the outside world. A simulation passes in its own. All of it is thread-safe.
#pragma once

#include <chrono>
#include <cstdint>
#include <span>

#include "io/disk.h"

namespace tidemark {

using Duration = std::chrono::steady_clock::duration;
using Instant = std::chrono::steady_clock::time_point;

class Clock {
 public:
  virtual ~Clock() = default;
  // Never goes back, and counts a suspend, so it cannot be compared with std::chrono::steady_clock.
  virtual Instant now() = 0;
  // The wall clock, which may jump either way.
  virtual uint64_t unix_micros() = 0;
};

class Random {
 public:
  virtual ~Random() = default;
  virtual void fill(std::span<char> bytes) = 0;

  template <Plain T = uint64_t>
  T next() {
    T value;
    fill({reinterpret_cast<char*>(&value), sizeof value});
    return value;
  }
};

struct Environment {
  Disk& disk;
  Clock& clock;
  Random& random;
};

// The real disk, the real clocks and cryptographic randomness.
Environment system_environment();

}  // namespace tidemark
