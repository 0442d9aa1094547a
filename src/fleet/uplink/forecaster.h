// Estimates when a late follower will be in step, from how fast it gains versions and the primary makes them.
// See journal/time-left.md.
#pragma once

#include <deque>

#include "fleet/context.h"
#include "status/follower_row.h"
#include "status/limit.h"

namespace tidemark {

class Forecaster {
 public:
  struct Reading {
    Instant at;
    NodeState state = NodeState::kInStep;
    bool linked = true;
    Duration pace{};
    Limit limit = Limit::kNone;
    uint64_t max_rate = 0;
    Version held = 0;
    Point newest;  // of the primary, when it was last heard
    TransferProgress transfer;
    uint64_t target_epoch = 0;  // of that
    uint64_t bytes = 0;         // of data, on all links so far
    uint64_t unapplied = 0;     // of those
    uint64_t rest_of_step = 0;  // in bytes, while a long one arrives
  };

  // Call it several times a second.
  void take(const Reading& reading);
  [[nodiscard]] const Outlook& outlook() const { return outlook_; }
  // The same transfer, with a permille that never falls.
  TransferProgress steadied(TransferProgress transfer);

 private:
  // The versions count a transfer's part too.
  struct Sample {
    Instant at;
    double arrived = 0;
    double applied = 0;
    Version newest = 0;
    uint64_t bytes = 0;
  };

  [[nodiscard]] Sample sample_of(const Reading& reading);
  void name_cause(const Reading& reading);
  void allow_for_a_long_step(const Reading& reading);
  void predict(const Reading& reading, const Sample& first, const Sample& last);

  Outlook outlook_;
  Reading last_;
  std::deque<Sample> samples_;
  Instant linked_at_;
  unsigned versions_reached_ = 0;  // since it became late
  double progress_ = 0;

  TransferProgress shown_;
  uint32_t chunk_end_ = 0;  // the permille that the source last gave
};

}  // namespace tidemark
