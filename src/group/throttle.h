// Under a load that the primary can only just take, a member that is behind would never gain on it. Once such
// a load has lasted for a while and the member has not gained, the primary therefore takes only a part of
// that rate, a little at each tick, and then looks again.
#pragma once

#include "io/environment.h"

namespace tidemark::group {

class Throttle {
 public:
  struct Reading {
    Instant now;
    uint64_t logged_bytes = 0;  // so far
    bool queued = false;        // many commits wait for longer than a round trip
    unsigned divisor = 1;       // of the rate; 1 while no member is behind
    bool lacks_room = false;  // commits that queue for that are no load, and a part of their rate is nothing
    uint64_t behind_bytes = 0;  // of the log, for the member that is furthest behind
  };

  Throttle(Duration probe, Duration tick) : probe_(probe), tick_(tick) {}

  // At each tick. Returns how many bytes may be logged until the next.
  uint64_t allowance(const Reading& reading);
  [[nodiscard]] bool active() const { return allowed_bytes_per_second_ > 0; }

 private:
  void begin(const Reading& reading, double allowed_bytes_per_second);

  Duration probe_;
  Duration tick_;
  Reading first_;  // of the present probe or slow spell
  unsigned readings_ = 0;
  unsigned queued_readings_ = 0;
  double allowed_bytes_per_second_ = 0;  // 0 during a probe
};

}  // namespace tidemark::group
