// Tells the name of a field that was probably meant as a condition. To ignore one would write
// unconditionally.
#pragma once

#include "base/bytes.h"

namespace tidemark::cli {

// Whether it has the word "if", or is one slip away from a condition's name.
bool looks_like_condition(Bytes name);

}  // namespace tidemark::cli
