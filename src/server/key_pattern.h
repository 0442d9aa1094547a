// A glob as Redis reads it: *, ?, [a-c], [^a-c] and a backslash. fnmatch(3) would stop at a zero byte.
#pragma once

#include <bitset>

#include "page/cell.h"

namespace tidemark::server {

class KeyPattern {
 public:
  // Throws Error(kInvalid) if it is too long.
  explicit KeyPattern(Bytes text);

  // Every key that matches lies in it.
  [[nodiscard]] KeyRange range() const;
  [[nodiscard]] bool matches_whole_range() const { return steps_.empty(); }
  // Adds the bytes that it looks at to `effort`.
  [[nodiscard]] bool matches(Bytes key, size_t& effort) const;
  // Of reading the pattern, in the same unit.
  [[nodiscard]] size_t effort() const { return 16 * text_bytes_; }

 private:
  struct Step {
    std::bitset<256> bytes;
    bool after_star = false;
  };

  size_t text_bytes_;
  std::string prefix_;
  std::vector<Step> steps_;  // one for each byte after the prefix
  bool ends_with_star_ = false;
};

}  // namespace tidemark::server
