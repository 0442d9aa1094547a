#include "transfer/held_tree.h"

#include <algorithm>

namespace tidemark {
namespace {

[[noreturn]] void rethrow_as_damage(const Error& error, std::string key) {
  if (error.code() != Code::kCorrupt) throw error;
  throw LocalDamage(std::move(key), error.what());
}

}  // namespace

void warm(const Page& page) {
  const char* const start = reinterpret_cast<const char*>(&page);
  const size_t size = sizeof(Page) + page.size();
  for (size_t offset = 0; offset < size; offset += 64) __builtin_prefetch(start + offset);
}

PageHandle load_on_path(const PageSource& pages, const Ref& ref, Access access, const Key& key) {
  try {
    PageHandle page = pages.load(ref, access);
    warm(*page);
    return page;
  } catch (const Error& error) {
    rethrow_as_damage(error, key.str());
  }
}

Bytes value_on_path(const PageSource& pages, const Cell& cell, std::string& buffer) {
  try {
    return pages.value(cell, buffer, Access::kOnce);
  } catch (const Error& error) {
    rethrow_as_damage(error, cell.key.str());
  }
}

Subtree whole_tree(const PageSource& pages, const Ref& root) {
  return {load_on_path(pages, root, Access::kKeep, Key())->level(), {}, root};
}

std::optional<Subtree> find_subtree(const Snapshot& snapshot, const KeyRange& range, const Digest& hash) {
  const Subtree root = whole_tree(snapshot);
  HeldTree tree(snapshot.pages(), {root});
  for (unsigned level = root.level + 1; level-- > 0;) {
    const Subtree& found = *tree.find(level, range.low);
    if (found.range == range && hash_of(found.ref) == hash) return found;
  }
  return std::nullopt;
}

void enter_child(const Subtree& parent, const Page& page, size_t index, Subtree& child) {
  child.level = parent.level - 1;
  child.ref = page.ref(index);
  assign(child.range.low, index == 0 ? Key{parent.range.low} : page.key(index));
  assign(child.range.high, index + 1 == page.count() ? Key{parent.range.high} : page.key(index + 1));
}

HeldTree::HeldTree(const PageSource& pages, std::vector<Subtree> subtrees)
    : pages_(pages), subtrees_(std::move(subtrees)) {}

const Subtree* HeldTree::find(unsigned level, Bytes key) {
  unsigned at = std::max(level, bottom_);
  while (at < path_.size() && !path_[at].subtree.range.contains(key)) ++at;
  if (at >= path_.size()) {
    const std::span<const Subtree> rest = subtrees_from(key);
    const auto top = rest.begin();
    if (top == rest.end() || top->level < level || key < top->range.low) return nullptr;
    at = bottom_ = top->level;
    path_.resize(at + 1);
    path_[at] = {*top};
  }
  for (; at > level; --at) {
    const Page& parent = *page(at);
    PathEntry& child = path_[at - 1];
    enter_child(path_[at].subtree, parent, parent.child_for(key), child.subtree);
    child.page = {};
    bottom_ = at - 1;
  }
  return &path_[level].subtree;
}

const Subtree* HeldTree::find_after(unsigned level, Bytes key) {
  if (const Subtree* around = find(level, key)) {
    if (around->range.high.empty()) return nullptr;
    if (const Subtree* next = find(level, std::string(around->range.high))) return next;
  }
  for (const Subtree& top : subtrees_from(key)) {
    if (top.level >= level && top.range.low > key) return find(level, top.range.low);
  }
  return nullptr;
}

std::span<const Subtree> HeldTree::subtrees_from(Bytes key) const {
  const auto before = [&](const Subtree& subtree) { return subtree.range.ends_by(key); };
  return {std::ranges::partition_point(subtrees_, before), subtrees_.end()};
}

std::optional<Cell> HeldTree::cell(Bytes key) {
  if (find(0, key) == nullptr) return std::nullopt;
  const Page& leaf = *page(0);
  const size_t index = leaf.lower_bound(key);
  if (index == leaf.count() || leaf.key(index).compare(key) != 0) return std::nullopt;
  return leaf.cell(index);
}

const PageHandle& HeldTree::page(unsigned level) {
  PathEntry& entry = path_[level];
  if (!entry.page) {
    // Interior pages are few, and are needed once for reading ahead and again for copying.
    const Access access = level == 0 ? Access::kOnce : Access::kKeep;
    entry.page = load_on_path(pages_, entry.subtree.ref, access, entry.subtree.range.low);
  }
  return entry.page;
}

}  // namespace tidemark
