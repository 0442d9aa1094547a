#pragma once

#include <cstdint>

namespace tidemark {

// Counts the moves of the tip in this process. Unlike a version, it also counts moves that change only
// places.
using Generation = uint64_t;

}  // namespace tidemark
