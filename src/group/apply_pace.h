// A standby must apply all that it has before it can take over. So however light the load, commits go at
// half of its pace while that would take it too long.
#pragma once

#include <deque>

#include "group/brake.h"
#include "group/tuning.h"

namespace tidemark::group {

class ApplyPace {
 public:
  struct Reading {
    Instant now;
    uint64_t logged_bytes = 0;   // so far
    uint64_t applied_bytes = 0;  // of those, by the standby
    uint64_t waiting_bytes = 0;  // that it could apply, beyond the entry that it is at
    Duration round_trip{};
  };

  explicit ApplyPace(const GroupTuning& tuning) : tuning_(tuning) {}

  // At each tick. Returns whether new commits must wait until the next.
  bool holds(const Reading& reading);

 private:
  const GroupTuning& tuning_;
  std::deque<Reading> lately_;  // since it last had nothing waiting
  Brake brake_;
};

}  // namespace tidemark::group
