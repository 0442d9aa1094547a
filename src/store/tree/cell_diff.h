#pragma once

#include <functional>

#include "store/page_source.h"

namespace tidemark {

// One key's cell in each tree, or null where it has none. The cells are valid during the call.
using CellPairVisitor = std::function<void(const Cell* old_cell, const Cell* new_cell)>;

// Walks two trees in key order, whatever their histories, and passes over the subtrees that have one hash.
// Keys that a damaged page of the old tree may hide are left out. Returns the number of such pages. It first
// calls `unread` for one that the disk has failed to read.
uint64_t diff_cells(
    const PageSource& pages, const Ref& old_root, const Ref& new_root, const CellPairVisitor& visit,
    const std::function<void(const Ref&)>& unread = [](const Ref&) {});

}  // namespace tidemark
