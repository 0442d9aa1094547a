// Under a load that the primary can only just take, a member that is behind would never gain on it. Once such
// a load has lasted for a while and the member has not gained, the primary therefore takes only a part of
// that rate, a little at each tick, and then looks again.
#pragma once

#include <optional>

#include "io/environment.h"

namespace tidemark::group {

// Whether a member that is behind gets data faster than the log grows, by enough to end in good time.
class Gain {
 public:
  struct Reading {
    uint64_t logged_bytes = 0;              // so far
    std::optional<uint64_t> applied_bytes;  // of those, if the log still reaches the member
    uint64_t refill_bytes = 0;              // of its latest refill
  };

  // At each tick. A lead counts up to `most_bytes`, and carries it over the pauses between its stages.
  bool take(const Reading& reading, uint64_t most_bytes);

 private:
  std::optional<Reading> last_;
  uint64_t lead_bytes_ = 0;
};

class Throttle {
 public:
  struct Reading {
    Instant now;
    uint64_t logged_bytes = 0;  // so far
    bool queued = false;        // many commits wait for longer than a round trip
    unsigned divisor = 1;       // of the rate; 1 while no member is behind
    bool lacks_room = false;  // commits that queue for that are no load, and a part of their rate is nothing
    bool gaining = false;     // each member that is behind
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
