// The line that begins every RESP value: a type byte, then text up to CRLF.
#pragma once

#include <charconv>
#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace tidemark::resp {

// Out of line, so that the callers' loops stay small.
[[noreturn, gnu::cold, gnu::noinline]] inline void refuse_number_line(char type) {
  fail(Code::kInvalid, "Protocol error: expected a number and CRLF after '{}'", type);
}

[[gnu::cold, gnu::noinline]] inline bool fits_int64(Bytes digits) {
  int64_t number = 0;
  return std::from_chars(digits.begin(), digits.end(), number).ec == std::errc();
}

// For a line that holds a number and starts at `at`: returns the number and moves `at` past the line, or
// returns nothing if the line is not all there.
[[gnu::always_inline]] inline std::optional<int64_t> take_number_line(Bytes input, size_t& at) {
  constexpr size_t kLongestNumber = 20;
  constexpr size_t kSafeDigits = 18;
  const bool negative = at + 1 < input.size() && input[at + 1] == '-';
  const size_t first = at + (negative ? 2 : 1);
  size_t end = first;
  uint64_t number = 0;
  for (; end < input.size() && end - at <= kLongestNumber && input[end] >= '0' && input[end] <= '9'; ++end) {
    number = 10 * number + static_cast<uint64_t>(input[end] - '0');
  }
  if (end + 1 >= input.size()) return std::nullopt;
  if (end == first || input[end] != '\r' || input[end + 1] != '\n' ||
      (end - first > kSafeDigits && !fits_int64(input.substr(at + 1, end - at - 1)))) {
    refuse_number_line(input[at]);
  }
  at = end + 2;
  return static_cast<int64_t>(negative ? 0 - number : number);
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
