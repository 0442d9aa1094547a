// The versions that a blind delta serves.
//
// Making one for each follower's very version would cost the primary more the larger its fleet is. So
// followers that are about equally late share one for a cell of a fixed grid, whose cells are wider the older
// they are.
#pragma once

#include <bit>

#include "page/ref.h"

namespace tidemark {

struct BaseRange {
  Version first = 0;
  Version last = 0;

  [[nodiscard]] bool contains(Version base) const { return first <= base && base <= last; }
  bool operator==(const BaseRange&) const = default;
};

// From an eighth to a quarter as wide as the way from the base to the head.
inline BaseRange grid_cell_of(Version base, Version head) {
  const Version width = std::bit_floor((head - base) / 4 | 1);
  const Version first = base / width * width;
  return {std::max<Version>(first, 1), first + width - 1};
}

// Whether neither has twice as far to the head as the other.
inline bool are_about_as_old(Version one, Version other, Version head) {
  const auto [older, newer] = std::minmax(one, other);
  return newer < head && head - older < 2 * (head - newer);
}

}  // namespace tidemark
