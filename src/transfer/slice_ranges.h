// The keys that a slice holds. Two values that hold the same keys are equal, and have one encoding and hash.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "page/cell.h"

namespace tidemark {

constexpr size_t kMaxSliceRanges = 256;

// The keys that begin with `prefix`.
KeyRange prefix_range(Bytes prefix);
// A range with the same keys of 1 to `max_key` bytes, and no longer bound. Nothing if it has no such key.
std::optional<KeyRange> fit_range(const KeyRange& range, size_t max_key);

class SliceRanges {
 public:
  SliceRanges() = default;
  // They may overlap, adjoin, be empty and come in any order. One that ends before it starts is empty.
  // Throws Error(kInvalid) if more than kMaxSliceRanges are left once they are joined.
  explicit SliceRanges(const std::vector<KeyRange>& ranges, const std::vector<std::string>& prefixes = {});

  // Ascending. A key fits in each, and between each two.
  [[nodiscard]] const std::vector<KeyRange>& ranges() const { return ranges_; }
  [[nodiscard]] bool contains(Bytes key) const;
  // Whether no key of that range lies outside.
  [[nodiscard]] bool covers(const KeyRange& range) const;
  // What this has and `other` lacks, ascending. It may be more ranges than a slice can have.
  // A change adds after.without(before), and drops before.without(after).
  [[nodiscard]] std::vector<KeyRange> without(const SliceRanges& other) const;

  // The number of ranges as a varint, then each one's sized low and high bounds.
  void encode(std::string& out) const;
  // Throws Error(kCorrupt) for any bytes that encode() would not write.
  static SliceRanges decode(ByteReader& reader);
  [[nodiscard]] Digest hash() const;

  bool operator==(const SliceRanges&) const = default;

 private:
  // Those that end after `key`.
  [[nodiscard]] std::span<const KeyRange> ranges_from(Bytes key) const;

  std::vector<KeyRange> ranges_;
};

}  // namespace tidemark
