#include "transfer/held_pages.h"

#include "store/disk/file_layout.h"

namespace tidemark {
namespace {

[[noreturn]] void not_held(Bytes what) {
  fail(Code::kCorrupt, "a body needs a {} that is not held here", what);
}

uint64_t copy_entries(const Subtree& from, const PageHandle& page, uint64_t limit, std::string& cursor,
                      OpenPage* parent) {
  const size_t first = page->child_for(cursor);
  if (first == 0 ? from.range.low != cursor : page->key(first).compare(cursor) != 0) return 0;
  const size_t end = first + std::min<uint64_t>(limit, page->count() - first);
  if (parent != nullptr) {
    parent->keep(page);
    for (size_t i = first; i < end; ++i) {
      parent->cells.push_back(
          {.key = i == 0 ? Key{parent->keep(cursor)} : page->key(i), .ref = page->ref(i)});
    }
  }
  cursor = end == page->count() ? from.range.high : page->key(end).str();
  return end - first;
}

}  // namespace

HeldPages::HeldPages(const Draft& draft, const Ref& base, std::span<const PartialTree> partial_trees)
    : draft_(draft), base_(base), partial_trees_(partial_trees) {
  trees_.reserve(partial_tree_count_ + 1);
  for (const PartialTree& partial_tree : partial_trees) trees_.emplace_back(coming_, partial_tree.subtrees);
}

HeldTree& HeldPages::tree(size_t index) {
  if (index == trees_.size()) trees_.emplace_back(coming_, std::vector{whole_tree(draft_.pages(), base_)});
  return trees_[index];
}

HeldTree* HeldPages::tree_with(unsigned level, Bytes key) {
  for (size_t index = 0; index <= partial_tree_count_; ++index) {
    if (tree(index).find(level, key) != nullptr) return &tree(index);
  }
  return nullptr;
}

HeldTree& HeldPages::require_tree_with(unsigned level, Bytes key) {
  HeldTree* held = tree_with(level, key);
  if (held == nullptr) not_held("page");
  return *held;
}

const Subtree& HeldPages::page_at(unsigned level, Bytes key) {
  return require_tree_with(level, key).found(level);
}

// Each tree by itself, since one tree's bounds could step over another's page.
std::string HeldPages::start_of_tagged(uint64_t tag, unsigned level, Bytes after, Bytes before) {
  for (size_t index = 0; index <= partial_tree_count_; ++index) {
    for (std::string key(after); const Subtree* held = tree(index).find_after(level, key);) {
      key = held->range.low;
      if (!before.empty() && key >= before) break;
      if (hash_tag(held->ref) == tag) return key;
    }
  }
  not_held("page");
}

std::string HeldPages::high_bound(const Instruction& opening, unsigned level, Bytes cursor,
                                  Bytes parent_high) {
  if (opening.op == Op::kOpenLast) return std::string(parent_high);
  if (opening.op == Op::kOpenAsHeld) return page_at(level, cursor).range.high;
  std::string high = opening.op == Op::kOpen ? opening.bound.from(cursor)
                                             : start_of_tagged(opening.number, level, cursor, parent_high);
  if (high <= cursor) fail(Code::kCorrupt, "a body has bounds out of order");
  return high;
}

const Subtree* HeldPages::same_range(unsigned level, const KeyRange& range) {
  try {
    const Subtree* found = partial_tree_count_ == 0 ? base().find(level, range.low) : nullptr;
    return found != nullptr && found->range == range ? found : nullptr;
  } catch (const LocalDamage&) {
    return nullptr;  // A page of a repair may begin in the damaged range, and copy only from beyond it.
  }
}

void HeldPages::expect(unsigned level, Bytes key) {
  if (HeldTree* held = tree_with(level, key)) expected_.push_back(held->found(level).ref);
}

void HeldPages::expect_if_stack_is_full(Bytes key) {
  const Subtree* leaf = base().find(0, key);
  if (leaf != nullptr && leaf->ref.unsaved() == nullptr &&
      FileLayout::stack_height(leaf->ref.where) == FileLayout::kHighestStack)
    expected_.push_back(leaf->ref);
}

void HeldPages::prefetch_expected() { draft_.pages().prefetch_all(std::exchange(expected_, {})); }

void HeldPages::prefetch_coming(unsigned level) {
  coming_.prefetch_all(expected_);
  coming_.will_load(level, std::exchange(expected_, {}));
}

uint64_t HeldPages::entries_left(unsigned level, Bytes cursor) {
  const Page& page = *require_tree_with(level, cursor).page(level);
  return page.count() - (level == 0 ? page.lower_bound(cursor) : page.child_for(cursor));
}

const CutLeaf* HeldPages::cut_leaf_with(Bytes key) const {
  for (const PartialTree& each : partial_trees_) {
    if (each.last_range().ends_by(key)) continue;
    return each.cut_leaf && each.cut_leaf->range.contains(key) ? &*each.cut_leaf : nullptr;
  }
  return nullptr;
}

HeldPages::HeldCells HeldPages::find_cells(Bytes key, OpenPage& leaf) {
  for (std::string beyond;; key = beyond) {
    if (const CutLeaf* cut = cut_leaf_with(key)) {
      const auto before = [&](const Cell& cell) { return cell.key.compare(key) < 0; };
      const auto first = std::ranges::partition_point(cut->cells, before);
      if (first == cut->cells.end()) not_held("cell");
      return {.cut = &cut->cells, .first = static_cast<size_t>(first - cut->cells.begin())};
    }
    HeldTree& held = require_tree_with(0, key);
    const PageHandle& page = held.page(0);
    if (const size_t index = page->lower_bound(key); index < page->count()) {
      leaf.keep(page);
      return {.page = page.get(), .first = index};
    }
    beyond = held.found(0).range.high;
    if (beyond.empty()) not_held("cell");
  }
}

Cell HeldPages::next_cell(Bytes key, OpenPage& leaf) { return find_cells(key, leaf).at(0); }

// By a path of its own, since the key may lie anywhere.
std::string HeldPages::base_value(Bytes key) const {
  const PageSource& pages = draft_.base().pages();
  HeldTree tree(pages, {whole_tree(pages, base_)});
  const std::optional<Cell> cell = tree.cell(key);
  if (!cell || !cell->large()) not_held("large value");
  std::string value;
  value_on_path(pages, *cell, value);
  return value;
}

void HeldPages::copy_cells(uint64_t count, std::string& cursor, OpenPage& leaf) {
  while (count > 0) {
    const HeldCells held = find_cells(cursor, leaf);
    const size_t copied = std::min<uint64_t>(count, held.count());
    for (size_t i = 0; i < copied; ++i) leaf.cells.push_back(held.at(i));
    move_past(cursor, leaf.cells.back().key);
    count -= copied;
  }
}

void HeldPages::copy_pages(unsigned level, uint64_t count, std::string& cursor, OpenPage* parent) {
  if (count > draft_.pages().geometry().page_size / sizeof(Ref)) not_held("run of pages");
  while (count > 0) {
    count -= copy_some_pages(level, count, cursor, parent);
    if (count > 0 && cursor.empty()) not_held("page");
  }
}

uint64_t HeldPages::copy_some_pages(unsigned level, uint64_t limit, std::string& cursor, OpenPage* parent) {
  for (size_t index = 0; index <= partial_tree_count_; ++index) {
    HeldTree& held = tree(index);
    if (const Subtree* above = held.find(level + 1, cursor)) {
      if (const uint64_t count = copy_entries(*above, held.page(level + 1), limit, cursor, parent))
        return count;
    } else if (const Subtree* top = held.find(level, cursor); top != nullptr && top->range.low == cursor) {
      if (parent != nullptr) parent->cells.push_back({.key = {parent->keep(cursor)}, .ref = top->ref});
      cursor = top->range.high;
      return 1;
    }
  }
  not_held("page");
}

std::optional<Ref> HeldPages::twin_page(unsigned level, const KeyRange& range, Version birth) {
  if (birth > draft_.base().version()) return std::nullopt;
  try {
    const Subtree* found = base().find(level, range.low);
    if (found == nullptr || found->ref.birth != birth || found->range != range) return std::nullopt;
    return found->ref;
  } catch (const LocalDamage&) {
    return std::nullopt;  // the body may be the repair
  }
}

std::optional<Ref> HeldPages::twin_value(Bytes key, Version birth) {
  if (birth > draft_.base().version()) return std::nullopt;
  try {
    const std::optional<Cell> cell = base().cell(key);
    if (!cell || !cell->large() || cell->ref.birth != birth) return std::nullopt;
    return cell->ref;
  } catch (const LocalDamage&) {
    return std::nullopt;
  }
}

}  // namespace tidemark
