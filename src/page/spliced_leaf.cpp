#include "page/spliced_leaf.h"

#include "page/page_writer.h"

namespace tidemark {

void SplicedLeaf::clear() {
  pieces_.clear();
  count_ = run_bytes_ = new_bytes_ = newest_ = 0;
}

void SplicedLeaf::add_run(const Page& from, size_t first, size_t end) {
  pieces_.push_back({&from, static_cast<uint32_t>(first), static_cast<uint32_t>(end)});
  count_ += end - first;
  run_bytes_ += (end - first) * (sizeof(uint16_t) + from.prefix().size()) + from.cell_start(end) -
                from.cell_start(first);
}

void SplicedLeaf::add_cell(const Key& key, Bytes value, Version stamp, Version written) {
  pieces_.push_back({.key = key, .value = value, .stamp = stamp, .written = written});
  ++count_;
  new_bytes_ += cell_size(0, pieces_.back().new_cell());
  newest_ = std::max(newest_, stamp);
}

Key SplicedLeaf::first_key() const {
  const Piece& piece = pieces_.front();
  return piece.from != nullptr ? piece.from->key(piece.first) : piece.key;
}

Key SplicedLeaf::last_key() const {
  const Piece& piece = pieces_.back();
  return piece.from != nullptr ? piece.from->key(piece.end - 1) : piece.key;
}

size_t SplicedLeaf::prefix() const { return count_ == 0 ? 0 : common_prefix(first_key(), last_key()); }

size_t SplicedLeaf::size() const {
  const size_t shared = prefix();
  return sizeof(Page::Layout) + shared + run_bytes_ + new_bytes_ - count_ * shared;
}

Version SplicedLeaf::newest_stamp(Version runs_until) const {
  Version newest = newest_;
  for (auto piece = pieces_.begin(); newest < runs_until && piece != pieces_.end(); ++piece) {
    for (size_t i = piece->first; i < piece->end; ++i) newest = std::max(newest, piece->from->stamp(i));
  }
  return newest;
}

void SplicedLeaf::fill(Page& page) const {
  const size_t shared = prefix();
  const size_t bytes = size();
  TIDEMARK_CHECK(bytes <= page.size());
  page.layout() = {.keys = static_cast<uint16_t>(count_),
                   .prefix = static_cast<uint16_t>(shared),
                   .end = static_cast<uint16_t>(bytes)};
  if (count_ > 0) write_key(page.image() + sizeof(Page::Layout), first_key(), 0, shared);
  char* slot = page.slots();
  char* const area = page.cell_area();
  char* to = area;
  const auto put = [&](const Cell& cell) {
    to = PageWriter::write_leaf_cell(to, cell, shared);
    store_fixed(slot, static_cast<uint16_t>((to - area) | PageWriter::flags_of(cell)));
    slot += sizeof(uint16_t);
  };
  for (const Piece& piece : pieces_) {
    const Page* const from = piece.from;
    if (from == nullptr) {
      put(piece.new_cell());
    } else if (from->prefix().size() != shared) {
      for (size_t i = piece.first; i < piece.end; ++i) put(from->leaf_cell(i, 0));
    } else {
      const size_t start = from->cell_start(piece.first);
      const size_t length = from->cell_start(piece.end) - start;
      const auto shift = static_cast<uint16_t>(to - area - start);
      std::memcpy(std::exchange(to, to + length), from->cell_area() + start, length);
      for (size_t i = piece.first; i < piece.end; ++i, slot += sizeof(uint16_t))
        store_fixed(slot, static_cast<uint16_t>(from->slot(i) + shift));
    }
  }
}

void SplicedLeaf::append_cells(Cells& out) const {
  for (const Piece& piece : pieces_) {
    if (piece.from == nullptr) out.push_back(piece.new_cell());
    for (size_t i = piece.first; i < piece.end; ++i) out.push_back(piece.from->cell(i));
  }
}

}  // namespace tidemark
