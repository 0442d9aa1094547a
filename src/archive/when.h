// How a user names a point.
#pragma once

#include "archive/points.h"

namespace tidemark::archive {

struct When {
  bool is_version = false;
  uint64_t value = 0;  // otherwise in Unix milliseconds

  // A version, a time in RFC 3339, or a time ago such as 1h20m. Throws kInvalid.
  static When parse(const std::string& text, uint64_t now_ms);
};

// In RFC 3339.
std::string time_text(uint64_t unix_ms);
// Its version and time, in words.
std::string describe(const ArchivePoint& point);

// A point's time is that of its last commit, which the primary signed. Both give a point that cannot be read
// if it may be the one, so that damage never changes the answer.

// The last point that is not later. Throws kInvalid if there is none.
const ArchivePoint& point_at(const Points& points, const When& when);
// The first that has every commit up to then, or null if none is known to.
const ArchivePoint* point_covering(const Points& points, const When& when);

}  // namespace tidemark::archive
