// The line that begins every RESP value: a type byte, then text up to CRLF.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace tidemark::resp {

// For a line that holds a number and starts at `at`: returns the number and moves `at` past the line, or
// returns nothing if the line is not all there.
inline std::optional<int64_t> take_number_line(Bytes input, size_t& at) {
  constexpr size_t kLongestNumber = 20;
  size_t end = at + 1;
  while (end < input.size() && input[end] != '\r' && end - at <= kLongestNumber) ++end;
  if (end + 1 >= input.size()) return std::nullopt;
  int64_t number = 0;
  const auto [stop, error] = std::from_chars(&input[at + 1], &input[end], number);
  if (error != std::errc() || stop != &input[end] || input[end] != '\r' || input[end + 1] != '\n') {
    fail(Code::kInvalid, "Protocol error: expected a number and CRLF after '{}'", input[at]);
  }
  at = end + 2;
  return number;
}

// The body of a bulk string that starts at `at`, under the same rule.
inline std::optional<Bytes> take_bulk_body(Bytes input, size_t& at, size_t size) {
  if (input.size() - at < size + 2) return std::nullopt;
  if (input[at + size] != '\r' || input[at + size + 1] != '\n') {
    fail(Code::kInvalid, "Protocol error: a string is longer than its stated length");
  }
  const Bytes body = input.substr(at, size);
  at += size + 2;
  return body;
}

}  // namespace tidemark::resp
