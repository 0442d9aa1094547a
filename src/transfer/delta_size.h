// How large a delta would be, without encoding it.
#pragma once

#include <optional>

#include "store/snapshot.h"

namespace tidemark {

// About how many of the tree's pages were born after `floor`, those of large values aside. It looks at a few
// hundred interior pages, and only at those in memory, so it never waits. Nothing if too few are.
std::optional<uint64_t> estimate_delta_pages(const Snapshot& target, Version floor);

}  // namespace tidemark
