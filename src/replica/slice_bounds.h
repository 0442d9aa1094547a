// A slice's tree has no key from outside its ranges, so a read there would pass for proof that there is none.
#pragma once

#include "store/snapshot.h"

namespace tidemark {

// Both throw Error(kOutside) unless the version with that label holds all that is asked for.
void require_inside(const Label& label, Bytes key);
void require_inside(const Label& label, const KeyRange& range);

}  // namespace tidemark
