// The few most advanced followers at or below a relay. Only these can matter to an acknowledgement that waits
// for followers, so only they are reported at once, and the primary's work does not grow with the fleet.
#pragma once

#include <algorithm>
#include <vector>

#include "fleet/frames.h"

namespace tidemark {

class TopConfirmations {
 public:
  // Returns whether it is among the `wanted` most advanced now, and is news.
  bool offer(const Confirmation& confirmation, size_t wanted) {
    const auto version = [](const Confirmation& each) { return each.progress.held.version; };
    auto place = std::ranges::find(top_, confirmation.progress.follower_id,
                                   [](const Confirmation& each) { return each.progress.follower_id; });
    if (place == top_.end() && top_.size() < wanted) {
      top_.push_back(confirmation);
      return true;
    }
    if (place == top_.end()) place = std::ranges::min_element(top_, {}, version);
    if (place == top_.end() || version(*place) >= version(confirmation)) return false;
    *place = confirmation;
    return true;
  }
  void clear() { top_.clear(); }
  [[nodiscard]] const std::vector<Confirmation>& list() const { return top_; }

 private:
  std::vector<Confirmation> top_;
};

}  // namespace tidemark
