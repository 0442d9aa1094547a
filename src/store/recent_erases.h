// When keys were last erased, at the latest. A stamp tells that a gap between two keys has changed, but not
// which key it held, and a watched key must not count as changed because its neighbour has.
#pragma once

#include <deque>

#include "store/commit.h"

namespace tidemark {

class RecentErases {
 public:
  // Takes the erase of a key that was there, of a range or of a page.
  void note(const Operation& erase, Version version);
  [[nodiscard]] bool in_erased_range(Bytes key, Version after) const;
  // Otherwise: whether it still knows of such an erase, and whether it cannot rule one out.
  [[nodiscard]] bool has_erased(Bytes key, Version after) const;
  [[nodiscard]] bool may_have_erased(Bytes key, Version after) const;

 private:
  struct Slot {
    size_t hash = 0;  // of the last key
    Version last = 0;
    Version others = 0;
  };

  std::vector<Slot> slots_;  // empty until the first erase
  std::deque<std::pair<KeyRange, Version>> ranges_;
  Version forgotten_ = 0;  // of the last range that is no longer kept
};

}  // namespace tidemark
