// For whom a group without a quorum waits, and what an operator can do.
#pragma once

#include "group/core.h"

namespace tidemark::group {

// The names of the members that are not away, and whose directories are silent. With none,
// Core::unaccounted().
[[nodiscard]] std::vector<std::string> awaited(const Core& core);
// In words, given those that could take part. `ordered` is whether the operator has tried a takeover.
[[nodiscard]] std::string way_out(const Core& core, const Voters& able, bool ordered = false,
                                  bool full_partner = false);

}  // namespace tidemark::group
