#pragma once

#include "io/environment.h"
#include "page/ref.h"

namespace tidemark {

// The start of 2024. A clock before it is certainly wrong.
constexpr Version kEarliestJump = 1'704'067'200'000'000;

// Where a history goes on after a loss: past `known`, and past whatever a lost run can have made since.
// That is the time in microseconds, which also puts rival promotions in order. A wrong clock costs only
// numbers. Throws kInvalid if there are none left.
Version fresh_version(Version known, Clock& clock);

}  // namespace tidemark
