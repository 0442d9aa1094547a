// Under a load that the primary can only just take, a member that is behind would never gain on it. Once such
// a load has lasted for a while, the primary therefore takes only a part of that rate, and then looks again.
#pragma once

#include "io/environment.h"

namespace tidemark::group {

class Throttle {
 public:
  struct Reading {
    Instant now;
    uint64_t logged_bytes = 0;  // so far
    bool queued = false;        // many commits are waiting
    unsigned divisor = 1;       // of the rate; 1 while no member is behind
    bool lacks_room = false;  // commits that queue for that are no load, and a part of their rate is nothing
  };

  explicit Throttle(Duration probe) : probe_(probe) {}

  // Call it often. Returns whether new commits must wait until the next call.
  bool holds(const Reading& reading);
  [[nodiscard]] bool active() const { return allowed_bytes_per_second_ > 0; }

 private:
  void begin(const Reading& reading, double allowed_bytes_per_second);

  Duration probe_;
  Reading first_;  // of the present probe or slow spell
  unsigned readings_ = 0;
  unsigned queued_readings_ = 0;
  double allowed_bytes_per_second_ = 0;  // 0 during a probe
};

}  // namespace tidemark::group
