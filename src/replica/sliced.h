// A slice's version as a source has it: the slice's position, and a snapshot of either the slice or the whole
// database. A clipped tree can take megabytes, so none is kept. Those that clip read the disk, and throw
// LocalDamage.
#pragma once

#include "replica/offer.h"
#include "replica/replica.h"
#include "transfer/target_tree.h"

namespace tidemark {

// The tree that its position names.
TargetTree tree_of(const Sealed& sealed);

// That slice of a whole version, not yet signed. Every node comes to the same header.
Sealed slice_of(const Sealed& whole, SlicePtr slice);

// For a target that relate() calls kOtherSlice, with floors as in slice_change_floors(). Nothing unless they
// are definitions of one slice, so that a snapshot must go.
std::optional<Floors> floors_across_slices(const Position& base, const Position& target, const Floors& held,
                                           Floors built = Floors());
// For a body that builds on the want's partial one.
Floors floors_for_the_rest(const Want& want);
// Where a tree that was begun for the one is of no use for the other, because their slices differ.
std::vector<KeyRange> ranges_unlike(const Position& one, const Position& other);

}  // namespace tidemark
