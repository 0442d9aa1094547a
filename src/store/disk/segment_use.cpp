#include "store/disk/segment_use.h"

namespace tidemark {

void SegmentUse::add(Segment segment, const Entry& more) {
  if (more.records == 0) return;
  if (segment >= entries_.size()) entries_.resize(segment + 1);
  Entry& entry = entries_[segment];
  entry = {.bytes = entry.bytes + more.bytes,
           .records = entry.records + more.records,
           .oldest_birth =
               entry.records == 0 ? more.oldest_birth : std::min(entry.oldest_birth, more.oldest_birth),
           .bare = entry.bare || more.bare,
           .salt = entry.records == 0 ? more.salt : entry.salt};
  bytes_ += more.bytes;
}

bool SegmentUse::remove(Segment segment, const Entry& less) {
  if (less.records == 0) return true;
  if ((*this)[segment].records < less.records || (*this)[segment].bytes < less.bytes) return false;
  Entry& entry = entries_[segment];
  if (entry.records == less.records && entry.bytes != less.bytes) return false;
  entry.bytes -= less.bytes;
  entry.records -= less.records;
  if (entry.records == 0) entry = {};
  bytes_ -= less.bytes;
  return true;
}

void SegmentUse::add_page(std::span<const uint64_t> chain, Version birth) {
  for (const uint64_t where : chain) {
    const Ref ref{.where = where};
    for (unsigned copy = 0; copy < ref.copies(); ++copy) {
      const Extent extent = layout_.extent(where, copy);
      add(layout_.segment_at(extent.offset), {extent.size, 1, birth, ref.bare()});
    }
  }
  pages_ += Ref{.where = chain.front()}.copies();
}

void SegmentUse::add(const SegmentUse& other) {
  for (Segment segment = 0; segment < other.end(); ++segment) add(segment, other[segment]);
  pages_ += other.pages_;
}

bool SegmentUse::remove(const SegmentUse& other) {
  bool all = true;
  for (Segment segment = 0; segment < other.end(); ++segment) all &= remove(segment, other[segment]);
  if (all) pages_ -= std::min(pages_, other.pages_);
  return all;
}

const SegmentUse::Entry& SegmentUse::operator[](Segment segment) const {
  static constexpr Entry kUnused;
  return segment < entries_.size() ? entries_[segment] : kUnused;
}

SegmentSet SegmentUse::segments() const {
  SegmentSet used;
  for (Segment segment = 0; segment < end(); ++segment) {
    if (entries_[segment].records != 0) used.insert(segment);
  }
  return used;
}

SegmentSet SegmentUse::lacking(const SegmentUse& other) const {
  SegmentSet short_of;
  for (Segment segment = 0; segment < other.end(); ++segment) {
    const Entry& own = (*this)[segment];
    if (own.bytes < other[segment].bytes || own.records < other[segment].records) short_of.insert(segment);
  }
  return short_of;
}

void SegmentUse::write(std::string& out) const {
  const Segment count = segments().end();
  put_varint(out, pages_);
  put_varint(out, count);
  for (const Entry& entry : std::span(entries_).first(count)) {
    put_varint(out, 2 * entry.records + (entry.bare ? 1 : 0));
    if (entry.records == 0) continue;
    put_varint(out, entry.bytes);
    put_varint(out, entry.oldest_birth);
    put_fixed(out, entry.salt);
  }
}

SegmentUse SegmentUse::read(ByteReader& reader, Geometry geometry) {
  SegmentUse use(geometry);
  use.pages_ = reader.varint();
  for (Segment segment = 0, count = reader.varint(); segment < count; ++segment) {
    const uint64_t first = reader.varint();
    if (first / 2 == 0) continue;
    use.add(segment, {reader.varint(), first / 2, reader.varint(), first % 2 != 0});
    use.set_salt(segment, reader.fixed<Salt>());
  }
  return use;
}

SegmentUse SegmentUse::of_bare_pages(const SegmentSet& pages, Geometry geometry) {
  SegmentUse use(geometry);
  pages.for_each([&](uint64_t where) { use.add_page({&where, 1}, 0); });
  return use;
}

}  // namespace tidemark
