// The tokens of one name and one slice, as a primary knows them.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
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
  // Of all that this primary knows to have been issued, if it knows any.
  std::optional<std::set<std::string>> write_prefixes{};
};

}  // namespace tidemark
