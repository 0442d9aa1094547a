// How large a delta would be, without encoding it.
#pragma once

#include <optional>

#include "transfer/target_tree.h"

namespace tidemark {

// About how many of the tree's pages were born after `floor`, those of large values aside. It looks at a few
// hundred interior pages, and only at those in memory, so it never waits. Nothing if too few are.
std::optional<uint64_t> estimate_delta_pages(const Snapshot& target, Version floor);

struct DeltaSize {
  uint64_t pages = 0;        // as above
  uint64_t value_pages = 0;  // of large values
  uint64_t bytes = 0;        // packed
  uint64_t value_bytes = 0;  // the part of those that large values take
};

// Reads about a thousand of those pages, and packs what has changed in them. It counts the large values
// as ChangedValues does. Throws Error.
DeltaSize estimate_delta(const TargetTree& target, Version floor);

}  // namespace tidemark
