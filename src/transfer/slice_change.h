// The floors of a body that leads from a tree clipped to one slice to a tree clipped to another.
#pragma once

#include "page/geometry.h"
#include "transfer/floors.h"
#include "transfer/slice_ranges.h"

namespace tidemark {

// `held` are the receiver's floors for its tree of `before`, which has version `base`. `built` are those of
// what it has staged of `after`, as if that were a snapshot.
Floors slice_change_floors(const SliceRanges& before, const SliceRanges& after, Geometry geometry,
                           Version base, const Floors& held, Floors built = Floors());
// Where a tree with the one definition can give nothing to a tree with the other.
std::vector<KeyRange> slice_change_gaps(const SliceRanges& before, const SliceRanges& after,
                                        Geometry geometry);

}  // namespace tidemark
