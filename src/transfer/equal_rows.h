// The rows of a target that a receiver has in its base, though they have been put again since.
#pragma once

#include <map>

#include "page/cell.h"

namespace tidemark {

// Once filled, it is thread-safe.
class EqualRows {
 public:
  explicit EqualRows(Version base) : base_(base) {}

  // At `version`, that was so for all of the range's rows but those whose keys have these checksums. Ranges
  // do not overlap.
  void add(KeyRange range, Version version, std::vector<uint32_t> exceptions);

  // For a cell with a small value, of a target that is no older than newest(): whether the receiver's first
  // cell from `cursor` on has this key and the same value. A collision of hashes can make it wrongly true.
  [[nodiscard]] bool comes_next(Bytes cursor, Bytes key, Version stamp) const;
  [[nodiscard]] bool empty() const { return ranges_.empty(); }
  [[nodiscard]] Version base() const { return base_; }
  [[nodiscard]] Version newest() const { return newest_; }
  [[nodiscard]] uint64_t memory_bytes() const { return memory_bytes_; }

 private:
  struct Compared {
    std::string high;
    Version version = 0;
    std::vector<uint32_t> exceptions;  // sorted
  };

  std::map<std::string, Compared, std::less<>> ranges_;  // by their low bounds
  Version base_;
  Version newest_ = 0;
  uint64_t memory_bytes_ = 0;
};

}  // namespace tidemark
