// The tokens of one name and one slice, as a primary knows them.
#pragma once

#include <cstdint>
#include <string>

namespace tidemark {

// Of what a token is for. Of several in one row, the highest counts.
enum class SliceState : uint8_t { kRemoved, kUnknown, kInForce };

struct TokenRow {
  std::string name;
  std::string slice;  // empty for the whole database, or if it is unknown
  bool revoked = false;
  SliceState slice_state = SliceState::kRemoved;
  uint64_t followers = 0;  // that have joined with one
};

}  // namespace tidemark
