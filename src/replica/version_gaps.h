// The numbers that a history's skips and jumps have left out.
#pragma once

#include "history/lineage.h"
#include "store/leap.h"
#include "store/snapshot.h"

namespace tidemark {

// How many commits lie after `from` and up to `to` in that history. A jump or a skip counts for none.
uint64_t commits_between(const Lineage& lineage, Version from, Version to);

// For StoreOptions::gaps_in.
std::vector<VersionGap> gaps_in(const Label& label);

}  // namespace tidemark
