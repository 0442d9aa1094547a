// How a user names a point.
#pragma once

#include "archive/points.h"

namespace tidemark::archive {

struct When {
  bool is_version = false;
  uint64_t value = 0;        // otherwise in Unix milliseconds
  bool may_be_date = false;  // a version such as 20270108

  // A version, with or without a v, a time in RFC 3339, or a time ago such as 1h20m. Throws kInvalid.
  static When parse(const std::string& text, uint64_t now_ms);
};

// In RFC 3339.
std::string time_text(uint64_t unix_ms);
// Its version and time, in words.
std::string describe(const ArchivePoint& point);

}  // namespace tidemark::archive
