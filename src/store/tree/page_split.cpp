#include "store/tree/page_split.h"

#include <algorithm>

#include "page/page_writer.h"

namespace tidemark {
namespace {

size_t even_cut(unsigned level, std::span<const Cell> cells) {
  const size_t prefix = common_prefix(cells[level == 0 ? 0 : 1].key, cells.back().key);
  const auto size = [&](size_t i) {
    return level != 0 && i == 0 ? sizeof(Ref) : cell_size(level, cells[i]) - prefix;
  };
  size_t total = 0;
  for (size_t i = 0; i < cells.size(); ++i) total += size(i);
  size_t cut = 1;
  for (size_t left = size(0); cut + 1 < cells.size() && 2 * left + size(cut) < total; ++cut)
    left += size(cut);
  return cut;
}

size_t run_cut(unsigned level, std::span<const Cell> cells, size_t page_size, size_t run_end) {
  // A little room stays, so that a value that grows by a few bytes does not split the page.
  const size_t full = page_size - page_size / 64;
  size_t cut = std::min(run_end + 1, cells.size() - 1);
  while (cut > 1 && encoded_size(level, cells.first(cut)) > full) --cut;
  return cut;
}

void split_into(std::vector<std::span<const Cell>>& pieces, unsigned level, std::span<const Cell> cells,
                size_t page_size, std::optional<size_t> run_end) {
  if (encoded_size(level, cells) <= page_size) {
    pieces.push_back(cells);
    return;
  }
  const size_t cut = run_end ? run_cut(level, cells, page_size, *run_end) : even_cut(level, cells);
  split_into(pieces, level, cells.first(cut), page_size, std::nullopt);
  split_into(pieces, level, cells.subspan(cut), page_size, std::nullopt);
}

}  // namespace

std::vector<std::span<const Cell>> split_cells(unsigned level, std::span<const Cell> cells, size_t page_size,
                                               std::optional<size_t> run_end) {
  std::vector<std::span<const Cell>> pieces;
  split_into(pieces, level, cells, page_size, run_end);
  return pieces;
}

bool continues_run(std::span<const Cell> cells, size_t index, Version next_stamp) {
  if (index == 0 || 3 * (index + 1) < 2 * cells.size()) return false;
  const Version previous = cells[index - 1].stamp;
  return next_stamp < previous &&
         std::ranges::all_of(
             cells.first(index), [&](const Cell& cell) { return cell.stamp <= previous; }) &&
         std::ranges::all_of(
             cells.subspan(index + 1), [&](const Cell& cell) { return cell.stamp < previous; });
}

Key separator(const Key& left, const Key& right) {
  const size_t length = common_prefix(left, right) + 1;
  return {right.head.substr(0, length), right.tail.substr(0, length - std::min(length, right.head.size()))};
}

}  // namespace tidemark
