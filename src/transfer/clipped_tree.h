// A version's tree with only a slice's keys. It is an ordinary tree that keeps the rules on births and
// stamps, so bodies lead from one version to another of the same slice. None leads there from the whole tree
// or from another slice's, even an empty one: a holder begins with a snapshot.
//
// Its hashed bytes depend only on the version and the ranges, and every key and separator in it lies inside
// them. Births, stamps and the places where pages end still show that neighbours exist, and when they
// changed.
#pragma once

#include "transfer/slice_ranges.h"
#include "transfer/target_tree.h"

namespace tidemark {

// Reads and copies the pages on the ranges' edges, and shares the rest with `whole`, which the result keeps.
// Clipping twice can give another tree, so a holder passes on its own as it is. Throws LocalDamage.
TargetTree clip(const TargetTree& whole, const SliceRanges& slice);

}  // namespace tidemark
