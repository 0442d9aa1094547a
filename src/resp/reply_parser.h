// Splits a server's bytes into replies, in RESP2 or the part of RESP3 that Tidemark sends.
#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"

namespace tidemark::resp {

struct Reply {
  enum class Type : uint8_t { kNil, kStatus, kError, kInteger, kBulk, kArray };
  Type type = Type::kNil;
  int64_t integer = 0;
  Bytes text;                   // of a status, error or bulk string; points into the input
  std::vector<Reply> elements;  // of an array; a map is its keys and values in turn
};

class ReplyParser {
 public:
  // `input` starts at a reply. Fills `reply` and returns its size, or returns 0 if it is not all there; then
  // call again with the same bytes, at any address, and more. Throws Error(kInvalid) if it is malformed.
  // Passing the same Reply each time reuses its memory.
  size_t parse(Bytes input, Reply& reply);

 private:
  size_t checked_ = 0;
  uint64_t values_left_ = 1;
};

}  // namespace tidemark::resp
