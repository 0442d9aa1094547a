#include "transfer/holdings.h"

namespace tidemark {
namespace {

uint64_t copy_entries(const Subtree& from, const PageHandle& page, uint64_t limit, std::string& cursor,
                      OpenPage* parent) {
  const size_t first = page->child_for(cursor);
  if (first == 0 ? from.range.low != cursor : page->key(first).compare(cursor) != 0) return 0;
  const size_t end = first + std::min<uint64_t>(limit, page->count() - first);
  if (parent != nullptr) {
    parent->viewed_pages.push_back(page);
    for (size_t i = first; i < end; ++i) {
      parent->cells.push_back(
          {.key = i == 0 ? Key{parent->keep(cursor)} : page->key(i), .ref = page->ref(i)});
    }
  }
  cursor = end == page->count() ? from.range.high : page->key(end).str();
  return end - first;
}

}  // namespace

Holdings::Holdings(const Draft& draft, std::span<const Remnant> remnants)
    : draft_(draft), remnant_count_(remnants.size()) {
  trees_.reserve(remnant_count_ + 1);
  for (const Remnant& remnant : remnants) trees_.emplace_back(draft.pages(), remnant.subtrees);
}

HeldTree& Holdings::tree(size_t index) {
  if (index == trees_.size()) trees_.emplace_back(draft_.pages(), std::vector{whole_tree(draft_.base())});
  return trees_[index];
}

uint64_t Holdings::copy_pages(unsigned level, uint64_t limit, std::string& cursor, OpenPage* parent) {
  for (size_t index = 0; index <= remnant_count_; ++index) {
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
  fail(Code::kCorrupt, "a body copies a page that is not held here");
}

std::optional<Ref> Holdings::twin_page(unsigned level, const KeyRange& range, Version birth) {
  if (birth > draft_.base().version()) return std::nullopt;
  try {
    const Subtree* found = base().find(level, range.low);
    if (found == nullptr || found->ref.birth != birth || found->range != range) return std::nullopt;
    return found->ref;
  } catch (const LocalDamage&) {
    return std::nullopt;  // the body may be the repair
  }
}

std::optional<Ref> Holdings::twin_value(Bytes key, Version birth) {
  if (birth > draft_.base().version()) return std::nullopt;
  try {
    base().find(0, key);
    const Page& leaf = *base().page(0);
    const size_t index = leaf.lower_bound(key);
    if (index == leaf.count()) return std::nullopt;
    const Cell cell = leaf.cell(index);
    if (!cell.large() || cell.ref.birth != birth || cell.key.compare(key) != 0) return std::nullopt;
    return cell.ref;
  } catch (const LocalDamage&) {
    return std::nullopt;
  }
}

}  // namespace tidemark
