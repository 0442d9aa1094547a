#pragma once

#include <cstdint>

namespace tidemark {

// What a label with a higher version means for the commits before it.
enum class Leap : uint8_t {
  kJump,  // later ones may have been abandoned, with their ids
  kSkip,  // only numbers are left out
};

}  // namespace tidemark
