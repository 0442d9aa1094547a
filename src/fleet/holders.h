// The few most advanced followers at or below a relay. Only these can matter to an acknowledgement that waits
// for followers, so only they are reported at once, and the primary's work does not grow with the fleet.
#pragma once

#include <algorithm>
#include <vector>

#include "fleet/frames.h"

namespace tidemark {

class TopHolders {
 public:
  // Returns whether it is among the `wanted` most advanced now, and is news.
  bool offer(const Holder& holder, size_t wanted) {
    const auto version = [](const Holder& each) { return each.standing.held.version; };
    auto place = std::ranges::find(top_, holder.standing.follower_id,
                                   [](const Holder& each) { return each.standing.follower_id; });
    if (place == top_.end() && top_.size() < wanted) {
      top_.push_back(holder);
      return true;
    }
    if (place == top_.end()) place = std::ranges::min_element(top_, {}, version);
    if (place == top_.end() || version(*place) >= version(holder)) return false;
    *place = holder;
    return true;
  }
  void clear() { top_.clear(); }
  [[nodiscard]] const std::vector<Holder>& list() const { return top_; }

 private:
  std::vector<Holder> top_;
};

}  // namespace tidemark
