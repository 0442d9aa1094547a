#include "store/tree/large_value.h"

#include "page/page_writer.h"

namespace tidemark {

Ref build_large_value(Bytes value, Geometry geometry, const ValuePageMaker& make) {
  const size_t capacity = PageWriter::value_capacity(geometry.page_size);
  const size_t max_parts = capacity / sizeof(Ref);
  size_t part_bytes = capacity;
  while (part_bytes * max_parts < value.size()) part_bytes *= max_parts;

  std::vector<Ref> parts;
  while (parts.size() * sizeof(Ref) + value.size() > capacity) {
    const Bytes part = value.substr(0, part_bytes);
    parts.push_back(build_large_value(part, geometry, make));
    value.remove_prefix(part.size());
  }
  return make(parts, value);
}

void append_large_value(const PageSource& pages, const Ref& root, Access access, std::string& out) {
  const PageHandle page = pages.load(root, access);
  if (waits_for_disk(access)) {
    for (size_t i = 1; i < page->ref_count(); ++i) pages.prefetch(page->ref(i));
  }
  for (size_t i = 0; i < page->ref_count(); ++i) append_large_value(pages, page->ref(i), access, out);
  out.append(page->value_bytes());
}

Bytes PageSource::value(const Cell& cell, std::string& buffer, Access access) const {
  if (!cell.large()) return cell.value;
  buffer.clear();
  buffer.reserve(cell.large_size);
  append_large_value(*this, cell.ref, access, buffer);
  return buffer;
}

}  // namespace tidemark
