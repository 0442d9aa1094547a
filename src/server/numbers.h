// Numbers as clients write them.
#pragma once

#include <charconv>
#include <chrono>
#include <optional>

#include "base/bytes.h"
#include "server/protocol_limits.h"

namespace tidemark::server {

inline std::optional<uint64_t> to_number(Bytes text) {
  uint64_t number = 0;
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, number);
  return error == std::errc() && stop == end ? std::optional(number) : std::nullopt;
}

inline uint64_t require_number(Bytes text, std::string_view name, uint64_t least = 0) {
  const auto number = to_number(text);
  if (!number || *number < least) fail(Code::kInvalid, "{} must be a whole number, {} or more", name, least);
  return *number;
}

inline std::chrono::milliseconds require_milliseconds(Bytes text, std::string_view name, uint64_t least = 0) {
  const uint64_t number = require_number(text, name, least);
  if (std::cmp_greater(number, kLongestWait.count())) {
    fail(Code::kInvalid, "{} may be at most {}, a week", name, kLongestWait.count());
  }
  return std::chrono::milliseconds(number);
}

}  // namespace tidemark::server
