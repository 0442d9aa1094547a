// Hands over from a primary whose machine is much slower than a standby's. A primary always has more to do,
// so its load shows nothing: while commits are late, each member runs the same short trial instead. See
// journal/a-slow-primary.md.
#pragma once

#include "group/leader.h"

namespace tidemark::group {

class SpeedWatch {
 public:
  explicit SpeedWatch(Core& core) : core_(core) {}

  // Null on a standby.
  void tick(Leader* leader);
  // From the primary.
  void take(const Process& from, const SpeedRequest& request);
  void take(const Process& from, const SpeedReport& report);

 private:
  // While commits are late.
  struct Round {
    uint64_t serial = 0;
    Instant began;
    unsigned ticks = 0;
    unsigned late_ticks = 0;
    std::optional<MachineSpeed> own{};
    std::map<RunId, MachineSpeed> others{};
  };

  void begin_round(const Leader& leader);
  void end_round(Leader& leader);
  void run_trial(std::function<void(MachineSpeed)> done);

  Core& core_;
  Round round_;
  bool on_trial_ = false;       // in this round
  bool trial_running_ = false;  // its thread may be stuck
  Instant next_trial_;
  unsigned slow_rounds_ = 0;          // in a row
  std::map<RunId, unsigned> faster_;  // in that many rounds, up to the last
  Instant no_heir_until_;
};

}  // namespace tidemark::group
