// Where cells that overflow a page are cut. The choice depends on the cells alone: it is part of the tree
// format.
#pragma once

#include <optional>

#include "page/page.h"

namespace tidemark {

// The fewest pieces that each fit a page, as even as can be. `run_end` is the newest cell of a run of
// ascending keys, behind which the page is left full.
std::vector<std::span<const Cell>> split_cells(unsigned level, std::span<const Cell> cells, size_t page_size,
                                               std::optional<size_t> run_end);

// Whether the stamps show that the cell just inserted at `index` continues a run of ascending keys.
// `next_stamp` is that of the first cell after this leaf, or 0.
bool continues_run(std::span<const Cell> cells, size_t index, Version next_stamp);

// Whether a page that has shrunk to this size shares cells with a sibling.
inline bool is_sparse(size_t used, size_t page_size) { return used < page_size / 2; }

// The shortest key that is above `left` and not above `right`.
Key separator(const Key& left, const Key& right);

}  // namespace tidemark
