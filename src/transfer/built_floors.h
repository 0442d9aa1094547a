// The floors of a receiver that holds, beside its base, what abandoned bodies have built.
#pragma once

#include "transfer/floors.h"
#include "transfer/partial_tree.h"

namespace tidemark {

// The trees are newest first. A range that is 0 in `base` stays so, unless it is of that `damage` and has
// been built again.
Floors built_floors(const Floors& base, std::span<const Damage> damage, const PageSource& pages,
                    std::span<const PartialTree> trees);

}  // namespace tidemark
