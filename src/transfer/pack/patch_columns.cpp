#include "transfer/pack/patch_columns.h"

#include "transfer/leaf_changes.h"

namespace tidemark {
namespace {

// Shorter copies lie within a record and repeat from leaf to leaf. Longer ones lead to the next record.
constexpr uint64_t kCopyClasses = 32;
constexpr uint64_t kFreshClasses = 10;
constexpr uint64_t kMostStampBytes = 7;

// The columns of numbers. Those from kStamps on are each the first of several.
constexpr size_t kAges = 0;
constexpr size_t kSourceSizes = 1;
constexpr size_t kLinkCounts = 2;
constexpr size_t kEarlierAges = 3;
constexpr size_t kStamps = 4;
constexpr size_t kFreshSizes = kStamps + 4;
constexpr size_t kCopySizes = kFreshSizes + kCopyClasses + 2;
constexpr size_t kShifts = kCopySizes + 2 * (kCopyClasses + 1);
constexpr size_t kNumberColumns = kShifts + 2 * kFreshClasses;
// New bytes go in one text for each class of their size. No piece adds to the first, so it takes the sources.
constexpr size_t kSourceText = 0;

uint64_t fresh_class(uint64_t size) { return std::min(size, kFreshClasses - 1); }

// What both ends know as they go through a patch's pieces, and so the columns of the next numbers.
class PieceContext {
 public:
  [[nodiscard]] size_t stamp_column() const {
    return kStamps + (stamped_ ? 2 : 0) + (after_long_copy() ? 1 : 0);
  }
  [[nodiscard]] size_t fresh_column(uint64_t stamp_bytes) const {
    return kFreshSizes + (stamp_bytes != 0 ? kCopyClasses + 1 : last_copy_);
  }
  [[nodiscard]] size_t copy_column(uint64_t fresh) const {
    return kCopySizes + 2 * last_copy_ + (fresh >= kFreshClasses - 1 ? 1 : 0);
  }
  [[nodiscard]] static size_t shift_column(uint64_t fresh, uint64_t copy) {
    return kShifts + 2 * fresh_class(fresh) + (copy >= kCopyClasses ? 1 : 0);
  }
  void pass(uint64_t stamp_bytes, uint64_t copy) {
    stamped_ |= stamp_bytes != 0;
    last_copy_ = std::min(copy, kCopyClasses - 1);
  }

 private:
  [[nodiscard]] bool after_long_copy() const { return last_copy_ == kCopyClasses - 1; }

  uint64_t last_copy_ = kCopyClasses;  // before the first piece
  bool stamped_ = false;
};

// Swaps 1 with the shift that says that the new bytes were inserted, which is the most usual after 0.
uint64_t rank_shift(uint64_t shift, uint64_t fresh) {
  const uint64_t inserted = 2 * fresh - 1;
  return fresh == 0 ? shift : shift == inserted ? 1 : shift == 1 ? inserted : shift;
}

// A leaf's birth is mostly the stamp of a cell, with which a piece then begins.
uint64_t stamp_bytes_of(Bytes fresh, Version birth) {
  const uint64_t shared = std::min<uint64_t>(common_prefix(fresh, bytes_of(birth)), kMostStampBytes);
  return shared > 1 ? shared : 0;
}

class PatchColumnWriter {
 public:
  void add(const PatchRecord& leaf, Version target) {
    put_fixed(hashes_, leaf.hash);
    columns_[kLinkCounts].push_back(leaf.links.size() - 1);
    for (const PatchLink& link : leaf.links) {
      columns_[&link == leaf.links.data() ? kAges : kEarlierAges].push_back(target - link.birth);
      add(link);
    }
  }

  void add(const PatchLink& link) {
    columns_[kSourceSizes].push_back(link.source.size());
    texts_[kSourceText].append(link.source);
    PieceContext context;
    for (ByteReader pieces(link.patch);;) {
      const Bytes fresh = pieces.sized();
      const uint64_t stamp_bytes = stamp_bytes_of(fresh, link.birth);
      columns_[context.stamp_column()].push_back(stamp_bytes);
      columns_[context.fresh_column(stamp_bytes)].push_back(fresh.size() - stamp_bytes);
      texts_[fresh_class(fresh.size())].append(fresh.substr(stamp_bytes));
      const uint64_t copy = pieces.done() ? 0 : pieces.varint() + 1;
      columns_[context.copy_column(fresh.size())].push_back(copy);
      if (copy == 0) return;
      columns_[PieceContext::shift_column(fresh.size(), copy)].push_back(
          rank_shift(pieces.varint(), fresh.size()));
      context.pass(stamp_bytes, copy);
    }
  }

  void finish(std::string& packed, int zstd_level) const {
    PackedWriter out;
    for (const Numbers& column : columns_) {
      out.numbers.put_number(column.size());
      put_by_histogram(out.numbers, column);
    }
    for (const std::string& text : texts_) {
      out.put_sized_text(text);
      out.change_subject();
    }
    out.finish(packed += hashes_, zstd_level);
  }

 private:
  std::string hashes_;
  std::array<Numbers, kNumberColumns> columns_;
  std::array<std::string, kFreshClasses> texts_;
};

}  // namespace

void put_patch_columns(std::string& out, std::span<const PatchRecord> leaves, Version target, Effort effort) {
  PatchColumnWriter writer;
  for (const PatchRecord& leaf : leaves) writer.add(leaf, target);
  writer.finish(out, effort == Effort::kFast ? 1 : 6);
}

PatchColumnReader::PatchColumnReader(ByteReader packed, uint64_t leaves, Version target)
    : target_(target), hashes_(packed.take(leaves * sizeof(Digest))), in_(packed, kMaxChunkBytes) {
  for (size_t left = kMaxChunkItems; columns_.size() < kNumberColumns; left -= columns_.back().numbers.size())
    columns_.push_back({read_by_histogram(in_.numbers, in_.numbers.number(left))});
  while (texts_.size() < kFreshClasses) texts_.emplace_back(in_.sized_text());
}

uint64_t PatchColumnReader::number(size_t column) {
  auto& [numbers, next] = columns_[column];
  if (next == numbers.size()) RangeDecoder::malformed();
  return numbers[next++];
}

PatchRecord PatchColumnReader::next() {
  PatchRecord leaf{hashes_.fixed<Digest>()};
  patches_.clear();
  const uint64_t earlier = number(kLinkCounts);
  if (earlier >= kMostPatchesJoined) RangeDecoder::malformed();
  while (leaf.links.size() <= earlier) {
    const Version birth = target_ - number(leaf.links.empty() ? kAges : kEarlierAges);
    const Bytes source = texts_[kSourceText].take(number(kSourceSizes));
    leaf.links.push_back({birth, source, patches_.emplace_back(next_patch(birth))});
  }
  return leaf;
}

std::string PatchColumnReader::next_patch(Version birth) {
  std::string patch;
  for (PieceContext context;;) {
    const uint64_t stamp_bytes = number(context.stamp_column());
    const uint64_t others = number(context.fresh_column(stamp_bytes));
    if (stamp_bytes > kMostStampBytes || others > kMaxChunkBytes) RangeDecoder::malformed();
    const uint64_t fresh = stamp_bytes + others;
    put_varint(patch, fresh);
    patch.append(bytes_of(birth).substr(0, stamp_bytes)).append(texts_[fresh_class(fresh)].take(others));
    const uint64_t copy = number(context.copy_column(fresh));
    if (copy == 0) return patch;
    put_varint(patch, copy - 1);
    put_varint(patch, rank_shift(number(PieceContext::shift_column(fresh, copy)), fresh));
    context.pass(stamp_bytes, copy);
  }
}

}  // namespace tidemark
