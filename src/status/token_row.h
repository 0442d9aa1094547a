// The tokens of one name and one slice, as a primary knows them.
#pragma once

#include <cstdint>
#include <string>

namespace tidemark {

struct TokenRow {
  std::string name;
  std::string slice;  // empty for the whole database
  bool revoked = false;
  bool slice_removed = false;
  uint64_t followers = 0;  // that have joined with one
};

}  // namespace tidemark
