#pragma once

#include <cstdint>

#include "page/ref.h"

namespace tidemark {

// What a label with a higher version means for the commits before it.
enum class Leap : uint8_t {
  kJump,  // later ones may have been abandoned, with their ids
  kSkip,  // only numbers are left out
};

// No commit has a version in it.
struct VersionGap {
  Version after = 0;
  Version last = 0;

  bool operator==(const VersionGap&) const = default;
};

}  // namespace tidemark
