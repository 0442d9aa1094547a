#include "store/tree/large_value.h"

#include "page/page_writer.h"

namespace tidemark {
namespace {

// Of each part of a value of that size but the last.
size_t part_bytes_of(size_t size, Geometry geometry) {
  const size_t capacity = PageWriter::value_capacity(geometry.page_size);
  const size_t max_parts = capacity / sizeof(Ref);
  size_t part_bytes = capacity;
  while (part_bytes * max_parts < size) part_bytes *= max_parts;
  return part_bytes;
}

// Takes that many bytes from the front of `full`, and then of `rest`.
Ref build(size_t size, std::span<const Ref>& full, Bytes& rest, Geometry geometry,
          const ValuePageMaker& make) {
  const size_t capacity = PageWriter::value_capacity(geometry.page_size);
  if (size == capacity && !full.empty()) return std::exchange(full, full.subspan(1)).front();
  const size_t part_bytes = part_bytes_of(size, geometry);
  std::vector<Ref> parts;
  parts.reserve(size / part_bytes);
  while (parts.size() * sizeof(Ref) + size > capacity) {
    const size_t part = std::min(size, part_bytes);
    parts.push_back(build(part, full, rest, geometry, make));
    size -= part;
  }
  return make(parts, std::exchange(rest, rest.substr(size)).substr(0, size));
}

void gather(const PageSource& pages, const Ref& root, size_t size, ValuePieces& pieces) {
  if (size == PageWriter::value_capacity(pages.geometry().page_size)) return pieces.full.push_back(root);
  const PageHandle page = pages.load(root, Access::kKeep);
  const size_t part_bytes = part_bytes_of(size, pages.geometry());
  const size_t in_parts = size - page->value_bytes().size();
  for (size_t i = 0; i < page->ref_count(); ++i)
    gather(pages, page->ref(i), std::min(part_bytes, in_parts - i * part_bytes), pieces);
  pieces.rest.append(page->value_bytes());
  pieces.other.push_back(root);
}

}  // namespace

Ref build_large_value(Bytes value, Geometry geometry, const ValuePageMaker& make) {
  return build_large_value({}, value, geometry, make);
}

ValuePieces take_apart(const PageSource& pages, const Ref& root, size_t size) {
  ValuePieces pieces;
  pieces.full.reserve(size / PageWriter::value_capacity(pages.geometry().page_size));
  gather(pages, root, size, pieces);
  return pieces;
}

Ref build_large_value(std::span<const Ref> full, Bytes rest, Geometry geometry, const ValuePageMaker& make) {
  const size_t size = full.size() * PageWriter::value_capacity(geometry.page_size) + rest.size();
  return build(size, full, rest, geometry, make);
}

void append_large_value(const PageSource& pages, const Ref& root, Access access, std::string& out) {
  const PageHandle page = pages.load(root, access);
  if (waits_for_disk(access)) {
    for (size_t i = 1; i < page->ref_count(); ++i) pages.prefetch(page->ref(i));
  }
  for (size_t i = 0; i < page->ref_count(); ++i) append_large_value(pages, page->ref(i), access, out);
  out.append(page->value_bytes());
}

void append_large_part(const PageSource& pages, const Ref& root, size_t size, ValuePart part, Access access,
                       std::string& out) {
  if (part.size() == size) return append_large_value(pages, root, access, out);
  if (part.size() == 0) return;
  const PageHandle page = pages.load(root, access);
  const size_t part_bytes = part_bytes_of(size, pages.geometry());
  const auto from = [&](size_t start) {
    return ValuePart{part.first - std::min(part.first, start), part.end - std::min(part.end, start)};
  };
  const Bytes rest = page->value_bytes();
  const size_t in_parts = size - rest.size();
  for (size_t i = part.first / part_bytes; i < page->ref_count() && i * part_bytes < part.end; ++i) {
    const size_t own = std::min(part_bytes, in_parts - i * part_bytes);
    append_large_part(pages, page->ref(i), own, from(i * part_bytes).within(own), access, out);
  }
  out.append(rest, from(in_parts).first, from(in_parts).size());
}

Bytes PageSource::value(const Cell& cell, std::string& buffer, Access access) const {
  if (!cell.large()) return cell.value;
  buffer.clear();
  buffer.reserve(cell.large_size);
  append_large_value(*this, cell.ref, access, buffer);
  return buffer;
}

}  // namespace tidemark
