#pragma once

#include "group/leader.h"

namespace tidemark::group {

// Keeps the entries that a member has applied within their share of the disk. `leader` is null on a standby.
// Those after `slices_saved` stay.
void trim_entries(Core& core, const Leader* leader, Index slices_saved);

}  // namespace tidemark::group
