// How fast one follower applies the steps that it is sent. Only unsent steps can give way to a delta, so it
// also says when the follower has enough to go on with.
#pragma once

#include <deque>
#include <optional>

#include "fleet/source/kept_steps.h"

namespace tidemark {

class StepSpeed {
 public:
  explicit StepSpeed(const FleetContext& context) : context_(context) {}

  // `end` and `applied` are in the flow's count.
  void note_sent(const LiveStep& step, uint64_t end);
  void note_applied(uint64_t applied);
  // A body has been applied, so steps get a fresh trial.
  void restart();

  // Whether it has steadily taken longer over steps than they took to make. Then they cannot get it in step.
  [[nodiscard]] bool loses_ground() const;
  [[nodiscard]] double pages_per_second() const { return pages_per_second_; }
  // Whether those that it has yet to apply will keep it busy for the ring's reach.
  [[nodiscard]] bool has_enough() const;

 private:
  struct Sent {
    uint64_t end = 0;
    uint64_t pages = 0;  // with all before it
    uint64_t commit_time_ms = 0;
  };
  struct Mark {
    Instant time;
    Sent applied;
  };

  const FleetContext& context_;
  std::deque<Sent> unapplied_;
  uint64_t pages_sent_ = 0;
  uint64_t pages_applied_ = 0;
  std::optional<Mark> sample_start_;
  double pages_per_second_ = 0;
  unsigned losing_samples_ = 0;  // in a row
};

}  // namespace tidemark
