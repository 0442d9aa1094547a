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
constexpr size_t kFreshForms = kStamps + 4;
constexpr size_t kCopySizes = kFreshForms + kCopyClasses + 2;
constexpr size_t kShifts = kCopySizes + 2 * (kCopyClasses + 1);
constexpr size_t kNumberColumns = kShifts + 2 * kFreshClasses;

uint64_t fresh_class(uint64_t size) { return std::min(size, kFreshClasses - 1); }

// What both ends know as they go through a patch's pieces, and so the columns of the next numbers.
class PieceContext {
 public:
  [[nodiscard]] size_t stamp_column() const {
    return kStamps + (stamped_ ? 2 : 0) + (after_long_copy() ? 1 : 0);
  }
  [[nodiscard]] size_t fresh_column(uint64_t stamp_bytes) const {
    return kFreshForms + (stamp_bytes != 0 ? kCopyClasses + 1 : last_copy_);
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

  [[nodiscard]] bool after_long_copy() const { return last_copy_ == kCopyClasses - 1; }

 private:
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
    numbers_.add(kLinkCounts, leaf.links.size() - 1);
    for (const PatchLink& link : leaf.links) {
      numbers_.add(&link == leaf.links.data() ? kAges : kEarlierAges, target - link.birth);
      add(link);
    }
  }

  void add(const PatchLink& link) {
    numbers_.add(kSourceSizes, link.source.size());
    sources_.append(link.source);
    PieceContext context;
    for (ByteReader pieces(link.patch);;) {
      const Bytes fresh = pieces.sized();
      const uint64_t stamp_bytes = stamp_bytes_of(fresh, link.birth);
      numbers_.add(context.stamp_column(), stamp_bytes);
      numbers_.add(context.fresh_column(stamp_bytes),
                   fresh_.add(fresh.substr(stamp_bytes), context.after_long_copy()));
      const uint64_t copy = pieces.done() ? 0 : pieces.varint() + 1;
      numbers_.add(context.copy_column(fresh.size()), copy);
      if (copy == 0) return;
      numbers_.add(PieceContext::shift_column(fresh.size(), copy), rank_shift(pieces.varint(), fresh.size()));
      context.pass(stamp_bytes, copy);
    }
  }

  void finish(std::string& packed, int zstd_level) const {
    columns::Writer out;
    PackedWriter text;
    numbers_.put(out);
    text.put_sized_text(sources_);
    text.change_subject();
    fresh_.put(out, text);
    out.finish(packed += hashes_);
    text.finish(packed, zstd_level);
  }

 private:
  std::string hashes_;
  NumberColumnsWriter numbers_{kNumberColumns};
  std::string sources_;
  FreshWriter fresh_;
};

}  // namespace

void put_patch_columns(std::string& out, std::span<const PatchRecord> leaves, Version target, Effort effort) {
  PatchColumnWriter writer;
  for (const PatchRecord& leaf : leaves) writer.add(leaf, target);
  writer.finish(out, effort == Effort::kFast ? 1 : 6);
}

PatchColumnReader::PatchColumnReader(ByteReader packed, uint64_t leaves, Version target)
    : target_(target),
      hashes_(packed.take(leaves * sizeof(Digest))),
      in_(packed),
      text_(packed, kMaxChunkBytes),
      numbers_(in_, kNumberColumns),
      sources_(text_.sized_text()),
      fresh_(in_, text_) {}

PatchRecord PatchColumnReader::next() {
  PatchRecord leaf{hashes_.fixed<Digest>()};
  patches_.clear();
  const uint64_t earlier = numbers_.next(kLinkCounts);
  if (earlier >= kMostPatchesJoined) columns::malformed();
  while (leaf.links.size() <= earlier) {
    const Version birth = target_ - numbers_.next(leaf.links.empty() ? kAges : kEarlierAges);
    const Bytes source = sources_.take(numbers_.next(kSourceSizes));
    leaf.links.push_back({birth, source, patches_.emplace_back(next_patch(birth))});
  }
  return leaf;
}

std::string PatchColumnReader::next_patch(Version birth) {
  std::string patch;
  for (PieceContext context;;) {
    const uint64_t stamp_bytes = numbers_.next(context.stamp_column());
    if (stamp_bytes > kMostStampBytes || patch.size() > kMaxChunkBytes) columns::malformed();
    piece_.assign(bytes_of(birth).substr(0, stamp_bytes));
    fresh_.append(numbers_.next(context.fresh_column(stamp_bytes)), context.after_long_copy(), piece_);
    put_sized(patch, piece_);
    const uint64_t fresh = piece_.size();
    const uint64_t copy = numbers_.next(context.copy_column(fresh));
    if (copy == 0) return patch;
    put_varint(patch, copy - 1);
    put_varint(patch, rank_shift(numbers_.next(PieceContext::shift_column(fresh, copy)), fresh));
    context.pass(stamp_bytes, copy);
  }
}

}  // namespace tidemark
