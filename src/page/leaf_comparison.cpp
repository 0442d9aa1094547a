#include "page/leaf_comparison.h"

#include "base/per_thread.h"
#include "page/page_image.h"

namespace tidemark {

LeafComparison::Side::Side(const Page& leaf)
    : page(leaf), count(leaf.count()), lengths(PageImage::kFlatHeader + leaf.prefix().size()) {}

std::string LeafComparison::patch(const Page& old, const Page& leaf, Bytes flat) {
  Copies& copies = per_thread<Copies>();
  copies.of_head.clear();
  copies.of_cells.clear();
  if (old.count() > 0 && old.prefix() == leaf.prefix()) {
    LeafComparison(old, leaf, copies).compare_all();
    for (const ByteCopy& copy : copies.of_cells) add_copy(copies.of_head, copy);
  } else {
    // No cell has the same bytes as before.
    std::string& old_flat = per_thread<std::string, struct OldFlat>();
    PageImage::flatten(old, old_flat);
    find_copies(old_flat, 0, flat, 0, copies.of_head);
  }
  return byte_patch_with(copies.of_head, flat);
}

void LeafComparison::compare_all() {
  const size_t start = old_.count == new_.count ? 0 : sizeof(uint8_t) + sizeof(uint16_t);
  copies_.of_head.push_back({start, start, new_.lengths - start});
  for (pass_same_cells(); new_.next < new_.count; pass_same_cells()) {
    const int order =
        old_.next == old_.count ? 1 : compare(old_.page.suffix(old_.next), new_.page.suffix(new_.next));
    // A new key's record is most often like the one before it.
    if (order >= 0) search_cell(order == 0 || old_.next == 0 ? old_.next : old_.next - 1);
    if (order <= 0) ++old_.next;
  }
}

void LeafComparison::pass_same_cells() {
  const size_t from = old_.next;
  const size_t at = new_.next;
  const size_t end =
      new_.page.cell_start(at) + long_common_prefix(old_.cells(from, old_.count), new_.cells(at, new_.count));
  const auto shift = static_cast<uint16_t>(new_.page.cell_start(at) - old_.page.cell_start(from));
  const size_t most = std::min(old_.count - from, new_.count - at);
  size_t count = 0;
  while (count < most && new_.page.cell_end(at + count) <= end &&
         new_.page.slot(at + count) == static_cast<uint16_t>(old_.page.slot(from + count) + shift))
    ++count;
  if (count == 0) return;
  add_copy(copies_.of_head, {new_.length_at(at), old_.length_at(from), sizeof(uint16_t) * count});
  add_copy(copies_.of_cells, {new_.bytes_at(at), old_.bytes_at(from), new_.cells(at, at + count).size()});
  old_.next += count;
  new_.next += count;
}

void LeafComparison::search_cell(size_t like) {
  const size_t at = new_.next++;
  if (old_.length(like) == new_.length(at))
    add_copy(copies_.of_head, {new_.length_at(at), old_.length_at(like), sizeof(uint16_t)});
  find_copies(old_.cells(like, like + 1), old_.bytes_at(like), new_.cells(at, at + 1), new_.bytes_at(at),
              copies_.of_cells);
}

}  // namespace tidemark
