// When a follower whose disk is full tries a newer version or definition of its slice, which may be smaller.
// A try costs its link a window of bytes, so it waits about as long as it has been full already. A try that
// was stopped by the pages of earlier ones says nothing of its version, and is repeated.
#pragma once

#include <algorithm>
#include <optional>

#include "io/environment.h"
#include "page/ref.h"
#include "replica/follower/follower.h"

namespace tidemark {

class FullDisk {
 public:
  // Call it at every tick. `newest` is the latest version that it has heard of, or 0, and `slice_number`
  // likewise.
  bool time_to_try(bool full, Version newest, Instant now, Obstacle obstacle = Obstacle::kOwnSize,
                   uint64_t slice_number = 0) {
    if (!full) *this = {};
    if (full && !full_since_) full_since_ = tried_at_ = now;
    const bool has_news = newest > tried_ || slice_number > tried_number_;
    if (!full || (!has_news && (obstacle == Obstacle::kOwnSize || newest == 0))) return false;
    const Duration longest = obstacle == Obstacle::kYieldingParts ? kLeastWait : kLongestWait;
    if (now - tried_at_ < std::clamp(tried_at_ - *full_since_, kLeastWait, longest)) return false;
    tried_at_ = now;
    tried_ = newest;
    tried_number_ = slice_number;
    return true;
  }
  // The source may not have had the newest version yet.
  void offered(Version target, uint64_t slice_number = 0) {
    tried_ = std::min(tried_, target);
    tried_number_ = std::min(tried_number_, slice_number);
  }

 private:
  static constexpr Duration kLeastWait = std::chrono::seconds(1);
  static constexpr Duration kLongestWait = std::chrono::minutes(10);

  std::optional<Instant> full_since_;
  Instant tried_at_;
  Version tried_ = 0;
  uint64_t tried_number_ = 0;
};

}  // namespace tidemark
