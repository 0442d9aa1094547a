#pragma once

#include "group/leader.h"

namespace tidemark::group {

// Keeps the entries that a member has applied within their share of the disk. `leader` is null on a standby.
void trim_entries(Core& core, const Leader* leader);

}  // namespace tidemark::group
