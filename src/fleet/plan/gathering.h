// The needs for large bodies that wait at a source. A body serves later bases but not earlier ones, so the
// order in which they begin decides how many there must be: journal/bodies-for-a-crowd.md.
#pragma once

#include <map>

#include "fleet/plan/sharing.h"

namespace tidemark {

class Gathering {
 public:
  void note_waiting(const Need& need, Instant now) {
    if (waiting_.empty()) since_ = now;
    waiting_[rank_of(need)] = ticks_;
  }
  void note_served(const Need& need) { waiting_.erase(rank_of(need)); }
  // Forgets those that have stopped asking. By the clock, each stall of the source would begin the wait
  // again.
  void tick() {
    ++ticks_;
    std::erase_if(waiting_, [this](const auto& each) { return each.second + kTicksRemembered < ticks_; });
  }

  [[nodiscard]] size_t size() const { return waiting_.size(); }
  // All wait for that time. For twice as long again, each waits for those that lack more.
  [[nodiscard]] bool holds_back(const Need& need, Duration time, Instant now) const {
    return waiting_.empty() || now < since_ + (waiting_.begin()->first < rank_of(need) ? 3 : 1) * time;
  }

 private:
  static constexpr uint64_t kTicksRemembered = 3;

  using Rank = std::pair<Version, uint64_t>;
  static Rank rank_of(const Need& need) {
    return need.rest ? Rank(need.rest->floors.lowest(), need.rest->chunks) : Rank(need.floors->lowest(), 0);
  }

  Instant since_;
  uint64_t ticks_ = 0;
  std::map<Rank, uint64_t> waiting_;  // with the tick at which each last asked
};

}  // namespace tidemark
