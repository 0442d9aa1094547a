#include "transfer/partial_tree.h"

#include "transfer/instruction.h"

namespace tidemark {
namespace {

PageHandle load(const PageSource& pages, const Subtree& subtree) {
  return load_on_path(pages, subtree.ref, Access::kOnce, subtree.range.low);
}

std::vector<Subtree> children_of(const PageSource& pages, const Subtree& parent) {
  const PageHandle page = load(pages, parent);
  std::vector<Subtree> children(page->count());
  for (size_t i = 0; i < children.size(); ++i) enter_child(parent, *page, i, children[i]);
  return children;
}

uint64_t value_pages(const PageSource& pages, const Cells& cells, Version floor) {
  uint64_t count = 0;
  for (const Cell& cell : cells) {
    if (cell.large() && cell.ref.birth > floor) count += pages_of_value(cell.large_size, pages.geometry());
  }
  return count;
}

uint64_t value_pages(const PageSource& pages, const Subtree& leaf, Version floor) {
  if (leaf.ref.childless()) return 0;
  const PageHandle page = load(pages, leaf);
  Cells cells;
  page->append_cells(cells);
  return value_pages(pages, cells, floor);
}

}  // namespace

bool PartialTree::avoids(const PageSource& pages, const Damage& damage) const try {
  HeldTree tree(pages, subtrees);
  const Bytes first =
      subtrees.empty() ? Bytes() : std::max<Bytes>(damage.range.low, subtrees.front().range.low);
  for (unsigned level = 0; const Subtree* page = tree.find(level, first); ++level) {
    if (page->ref.where == damage.where) return false;
  }
  return std::ranges::none_of(damage.values, [&](const Damage& value) {
    const auto has_it = [&](const Cell& cell) { return cell.large() && cell.ref.where == value.where; };
    const std::optional<Cell> cell = tree.cell(value.range.low);
    return (cell && has_it(*cell)) || (cut_leaf && std::ranges::any_of(cut_leaf->cells, has_it));
  });
} catch (const Error&) {
  return false;
}

void PartialTree::drop_before(const PageSource& pages, Bytes key) {
  while (true) {
    std::erase_if(subtrees, [&](const Subtree& subtree) { return subtree.range.ends_by(key); });
    if (subtrees.empty() || subtrees.front().level == 0 || subtrees.front().range.low >= key) return;
    const std::vector<Subtree> children = children_of(pages, subtrees.front());
    subtrees.insert(subtrees.erase(subtrees.begin()), children.begin(), children.end());
  }
}

uint64_t PartialTree::drop_last(const PageSource& pages, uint64_t count, Version floor) {
  uint64_t dropped = cut_leaf ? value_pages(pages, cut_leaf->cells, floor) : 0;
  cut_leaf.reset();
  // A source counts on every page within the keys that are left, so one that goes must take some keys along.
  for (bool opened = false; (dropped < count || opened) && !subtrees.empty();) {
    const Subtree last = std::move(subtrees.back());
    subtrees.pop_back();
    opened = last.level > 0 && last.ref.birth > floor;
    if (opened) std::ranges::move(children_of(pages, last), std::back_inserter(subtrees));
    if (last.ref.birth > floor) dropped += 1 + (opened ? 0 : value_pages(pages, last, floor));
  }
  return dropped;
}

}  // namespace tidemark
