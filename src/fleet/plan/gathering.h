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
    waiting_[rank_of(need)] = now;
  }
  void note_served(const Need& need) { waiting_.erase(rank_of(need)); }
  void forget_before(Instant time) {
    std::erase_if(waiting_, [time](const auto& each) { return each.second < time; });
  }

  [[nodiscard]] size_t size() const { return waiting_.size(); }
  // All wait for that time. For twice as long again, each waits for those that lack more.
  [[nodiscard]] bool holds_back(const Need& need, Duration time, Instant now) const {
    return waiting_.empty() || now < since_ + (waiting_.begin()->first < rank_of(need) ? 3 : 1) * time;
  }

 private:
  using Rank = std::pair<Version, uint64_t>;
  static Rank rank_of(const Need& need) {
    return need.rest ? Rank(need.rest->floors.lowest(), need.rest->chunks) : Rank(need.floors->lowest(), 0);
  }

  Instant since_;
  std::map<Rank, Instant> waiting_;  // with when each last asked
};

}  // namespace tidemark
