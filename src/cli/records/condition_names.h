// Tells the name of a field that was probably meant as a condition. To ignore one would write
// unconditionally.
#pragma once

#include "base/bytes.h"

namespace tidemark::cli {

// Whether its first word is "if", or a word in it begins a condition, as in ifnotexists or only_if_absent.
bool looks_like_condition(Bytes name);

}  // namespace tidemark::cli
