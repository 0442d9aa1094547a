// Where things lie in the data file. It is a row of segments, each filled once from its start with records,
// and taken again when no page needs any of them.
#pragma once

#include "page/geometry.h"
#include "page/ref.h"

namespace tidemark {

// A segment's index in the data file.
using Segment = uint64_t;
// Tells one filling of a segment from the others.
using Salt = uint32_t;

struct Extent {
  uint64_t offset = 0;
  uint64_t size = 0;
  [[nodiscard]] uint64_t end() const { return offset + size; }
};

class FileLayout {
 public:
  explicit FileLayout(Geometry geometry) : page_size_(geometry.page_size) {}

  // What a disk writes, tears or loses as a whole.
  [[nodiscard]] uint64_t block_bytes() const { return std::min<uint64_t>(page_size_, kBlock); }
  [[nodiscard]] uint64_t whole_blocks(uint64_t bytes) const {
    return (bytes + block_bytes() - 1) & ~(block_bytes() - 1);
  }
  // Pages smaller than a block are for tests, whose databases are tiny too.
  [[nodiscard]] uint64_t segment_bytes() const { return page_size_ < kBlock ? 4 * page_size_ : kSegment; }
  [[nodiscard]] Segment segment_at(uint64_t offset) const {
    return offset >> std::countr_zero(segment_bytes());
  }
  // The first page of the file holds only its mark.
  [[nodiscard]] Extent segment(Segment index) const {
    const uint64_t start = std::max(index * segment_bytes(), page_size_);
    return {start, (index + 1) * segment_bytes() - start};
  }

  // The bits of Ref::where that name a record.
  static uint64_t where(Extent record) { return Ref::kRecord | record.offset << kSizeBits | record.size; }
  // For a page whose place is not known. It reads as a damaged patch, which no count of space takes in.
  // The number keeps siblings apart.
  static uint64_t lost(uint32_t number) { return Ref::kPatch | where({number, 0}); }
  // For a page that a ListedTree builds. No record is empty, so it names none.
  static uint64_t listed(uint32_t number) { return where({number, 0}); }
  static bool is_listed(uint64_t where) {
    return (where & (Ref::kInMemory | Ref::kRecord | Ref::kPatch | ((1 << kSizeBits) - 1))) == Ref::kRecord;
  }
  // As where(), for a patch that is the last of `height` in a row. No size has these bits, since none is
  // beyond a page's.
  static uint64_t stacked(Extent patch, unsigned height) {
    return where(patch) | kStacked | height << kStackedSizeBits;
  }
  // That number, and 0 for any other record.
  static unsigned stack_height(uint64_t where) {
    return Ref{.where = where}.patch() && (where & kStacked) != 0
               ? (where & (kStacked - 1)) >> kStackedSizeBits
               : 0;
  }
  // Of a record, or of a bare page, which is what 0.1.0 stored.
  [[nodiscard]] Extent extent(uint64_t where, unsigned copy = 0) const {
    const uint64_t bits = where & (Ref::kPatch - 1);
    if ((where & Ref::kRecord) == 0) return {(bits + copy) * page_size_, page_size_};
    const uint64_t size = bits & ((1 << (stack_height(where) != 0 ? kStackedSizeBits : kSizeBits)) - 1);
    return {(bits >> kSizeBits) + copy * whole_blocks(size), size};
  }
  [[nodiscard]] Segment segment_of(uint64_t where) const { return segment_at(extent(where).offset); }

  static constexpr unsigned kSizeBits = 15;
  static constexpr unsigned kStackedSizeBits = 10;
  static constexpr uint64_t kLargestStacked = (1 << kStackedSizeBits) - 1;
  static constexpr unsigned kHighestStack = 15;
  static constexpr uint64_t kLargestFile = Ref::kPatch >> kSizeBits;

 private:
  static constexpr uint64_t kStacked = 1 << (kSizeBits - 1);
  static_assert(Geometry::kLargestPage <= kStacked);
  static constexpr uint64_t kBlock = 4096;
  static constexpr uint64_t kSegment = uint64_t{1} << 20;

  uint64_t page_size_;
};

}  // namespace tidemark
