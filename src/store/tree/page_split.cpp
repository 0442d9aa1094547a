#include "store/tree/page_split.h"

#include <algorithm>
#include <ranges>

#include "page/page_writer.h"

namespace tidemark {
namespace {

size_t even_cut(unsigned level, std::span<const Cell> cells, size_t pieces) {
  const size_t prefix = common_prefix(cells[level == 0 ? 0 : 1].key, cells.back().key);
  const auto size = [&](size_t i) {
    return level != 0 && i == 0 ? sizeof(Ref) : cell_size(level, cells[i]) - prefix;
  };
  size_t total = 0;
  for (size_t i = 0; i < cells.size(); ++i) total += size(i);
  size_t cut = 1;
  for (size_t left = size(0); cut + 1 < cells.size() && pieces * (2 * left + size(cut)) < 2 * total; ++cut)
    left += size(cut);
  return cut;
}

// The largest `cut` or less, and at least 1, that leaves no more than `full` bytes before it.
size_t shorten(unsigned level, std::span<const Cell> cells, size_t cut, size_t full) {
  while (cut > 1 && encoded_size(level, cells.first(cut)) > full) --cut;
  return cut;
}

// Fills pages from the end. Entry n is the most cells that n + 1 pages can take. Sizes do not add up, because
// each page has a prefix of its own.
std::vector<size_t> capacities(unsigned level, std::span<const Cell> cells, size_t full) {
  std::vector<size_t> taken;
  for (auto rest = cells; !rest.empty(); taken.push_back(cells.size() - rest.size())) {
    const auto starts = std::views::iota(size_t{0}, rest.size() - 1);
    const auto start = std::ranges::partition_point(
        starts, [&](size_t first) { return encoded_size(level, rest.subspan(first)) > full; });
    rest = rest.first(static_cast<size_t>(start - starts.begin()));
  }
  return taken;
}

}  // namespace

std::vector<std::span<const Cell>> split_cells(unsigned level, std::span<const Cell> cells, size_t page_size,
                                               std::optional<size_t> run_end) {
  // A little room stays, so that a value that grows by a few bytes does not split the page again.
  const size_t full = page_size - page_size / 64;
  std::vector<std::span<const Cell>> pieces;
  const auto cut_off = [&](size_t wanted) {
    pieces.push_back(cells.first(shorten(level, cells, wanted, full)));
    cells = cells.subspan(pieces.back().size());
  };
  const auto overflows = [&] { return encoded_size(level, cells) > page_size; };
  if (run_end && overflows()) cut_off(std::min(*run_end + 1, cells.size() - 1));
  if (overflows()) {
    const std::vector<size_t> taken = capacities(level, cells, full);
    for (size_t pages = taken.size(); pages > 1; --pages)
      cut_off(std::max(even_cut(level, cells, pages), cells.size() - taken[pages - 2]));
  }
  pieces.push_back(cells);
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
