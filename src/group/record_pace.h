// How often a primary may tell etcd of a new config. Unless it is compacted, etcd keeps every value
// that a key has had, and stops at 2 GB. So the pause grows with each write, to a minute in the long run.
#pragma once

#include <algorithm>

#include "io/environment.h"

namespace tidemark::group {

class RecordPace {
 public:
  [[nodiscard]] bool allows(Instant now) const { return now >= next_; }
  void note_write(Instant now) {
    paid_at_ = std::max(paid_at_, now) + kCost;
    next_ = now + (paid_at_ - now) / kWritesAhead;
  }

 private:
  static constexpr Duration kCost = std::chrono::minutes(1);
  static constexpr int kWritesAhead = 480;

  Instant paid_at_;
  Instant next_;
};

}  // namespace tidemark::group
