#pragma once

#include "store/commit.h"
#include "store/tree/tree_reader.h"

namespace tidemark {

// The first condition of the commit that fails, if any. Each sees the tree and the operations before it, but
// nothing is applied, so a conflict needs no undoing.
std::optional<Error> check_conditions(const Commit& commit, const TreeReader& tree);

}  // namespace tidemark
