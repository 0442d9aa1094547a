#include "store/tree/subtree_record.h"

namespace tidemark {
namespace {

Ref read_page(ByteReader& reader, Draft& draft, uint64_t level) {
  const Version birth = reader.varint();
  Cells cells;
  for (uint64_t left = reader.varint(); left > 0; --left) {
    Cell& cell = cells.emplace_back(Cell{.key = {reader.sized(), {}}});
    if (level > 0) {
      cell.ref = read_page(reader, draft, level - 1);
      continue;
    }
    cell.stamp = reader.varint();
    const Version written = reader.varint();
    const Bytes value = reader.sized();
    if (draft.pages().geometry().is_large(cell.key.size(), value.size())) {
      cell.large_size = static_cast<uint32_t>(value.size());
      cell.ref = draft.add_value(value, written);
    } else {
      cell.value = value;
      cell.written = written;
    }
  }
  return draft.add_page(level, cells, birth);
}

void write_page(std::string& out, const PageSource& pages, const Ref& ref) {
  const PageHandle page = pages.load(ref, Access::kOnce);
  put_varint(out, ref.birth);
  put_varint(out, page->count());
  std::string buffer;
  for (size_t i = 0; i < page->count(); ++i) {
    const Cell cell = page->cell(i);
    put_sized(out, cell.key.str());
    if (!page->is_leaf()) {
      write_page(out, pages, cell.ref);
      continue;
    }
    put_varint(out, cell.stamp);
    put_varint(out, cell.large() ? cell.ref.birth : cell.written);
    put_sized(out, pages.value(cell, buffer, Access::kOnce));
  }
}

}  // namespace

void write_subtree(std::string& out, const PageSource& pages, const Ref& root) {
  put_varint(out, pages.load(root, Access::kOnce)->level());
  write_page(out, pages, root);
}

Ref read_subtree(ByteReader& reader, Draft& draft) {
  const uint64_t level = reader.varint();
  if (level > kMaxLevel) fail(Code::kCorrupt, "the log holds a page of an impossible level");
  return read_page(reader, draft, level);
}

}  // namespace tidemark
