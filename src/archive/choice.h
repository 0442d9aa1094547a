// Which point a user means. A point's time is that of its last commit, which the primary signed.
//
// Both functions give a point that cannot be read if it may be the one, so that damage never changes the
// answer. Where a time may mean several, they throw kInvalid with the versions to choose from.
#pragma once

#include "archive/when.h"

namespace tidemark::archive {

// The last point that is not later, and that led to then. Throws kInvalid if there is none.
const ArchivePoint& point_at(const Points& points, const When& when);
// The first that has every commit up to then, or null if none is known to.
const ArchivePoint* point_covering(const Points& points, const When& when);

}  // namespace tidemark::archive
