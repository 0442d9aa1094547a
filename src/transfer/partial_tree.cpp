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

uint64_t value_pages(const PageSource& pages, const Subtree& leaf, Version floor) {
  if (leaf.ref.childless()) return 0;
  const PageHandle page = load(pages, leaf);
  Cells cells;
  page->append_cells(cells);
  uint64_t count = 0;
  for (const Cell& cell : cells) {
    if (cell.large() && cell.ref.birth > floor) count += pages_of_value(cell.large_size, pages.geometry());
  }
  return count;
}

}  // namespace

void PartialTree::drop_before(const PageSource& pages, Bytes key) {
  while (true) {
    std::erase_if(subtrees, [&](const Subtree& subtree) { return subtree.range.ends_by(key); });
    if (subtrees.front().level == 0 || subtrees.front().range.low >= key) return;
    const std::vector<Subtree> children = children_of(pages, subtrees.front());
    subtrees.insert(subtrees.erase(subtrees.begin()), children.begin(), children.end());
  }
}

uint64_t PartialTree::drop_last(const PageSource& pages, uint64_t count, Version floor) {
  uint64_t dropped = 0;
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
