// A slice's tree has no key from outside its ranges, so a read there would pass for proof that there is none.
#pragma once

#include "history/slice.h"
#include "store/snapshot.h"

namespace tidemark {

// Both throw Error(kOutside) unless the version with that label holds all that is asked for.
void require_inside(const Label& label, Bytes key);
void require_inside(const Label& label, const KeyRange& range);
// The same if the node lacked some of it at version `since`. Its keys may be older, so a client that takes
// their changes for all that it lacks would miss them.
void require_held_since(const Label& label, const KeyRange& range, Version since);

// Throws Error(kInvalid) unless it is null. `holder` names a directory or a file that a primary would go on
// from.
void require_whole(const SlicePtr& slice, std::string_view holder);

}  // namespace tidemark
