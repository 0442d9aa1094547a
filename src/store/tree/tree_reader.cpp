#include "store/tree/tree_reader.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "page/page_writer.h"
#include "store/tree/large_value.h"
#include "store/tree/page_split.h"

namespace tidemark {
namespace {

using Kind = Operation::Kind;

// Whether the leaf is likely to overflow or to become sparse, and so to share cells with a sibling.
bool needs_siblings(const Page& leaf, const Operation& operation, Geometry geometry) {
  if (operation.kind != Kind::kPut && operation.kind != Kind::kErase)
    return operation.kind == Kind::kEraseRange;
  size_t used = leaf.used_bytes();
  if (operation.kind == Kind::kPut) {
    Cell cell{.key = {operation.key, {}}, .value = operation.value};
    if (geometry.is_large(cell.key.size(), cell.value.size()))
      cell.large_size = static_cast<uint32_t>(cell.value.size());
    used += cell_size(0, cell);
  }
  if (const size_t index = leaf.lower_bound(operation.key); leaf.holds(index, operation.key))
    used -= std::min(used, cell_size(0, leaf.cell(index)));
  return used > leaf.size() || (used < leaf.used_bytes() && is_sparse(used, leaf.size()));
}

size_t size_of_value(const Cell& cell) { return cell.large() ? cell.large_size : cell.value.size(); }

}  // namespace

std::optional<Ref> TreeReader::find_same(const Ref& other, Bytes key) const {
  Ref ref = root_;
  while (ref.birth != other.birth || hash_of(ref) != hash_of(other)) {
    const PageHandle page = load(ref, {key, {}});
    if (page->is_interior()) {
      ref = page->ref(page->child_for(key));
      continue;
    }
    if (!page->is_leaf()) return {};  // a lender that is one value
    const size_t index = page->lower_bound(key);
    if (!page->holds(index, key) || !page->cell(index).large()) return {};
    ref = page->cell(index).ref;
    if (hash_of(ref) != hash_of(other)) return {};
    break;
  }
  return ref;
}

bool TreeReader::borrow(const Ref& damaged, Bytes key, const std::function<void(const Ref&)>& read) const {
  if (!uses_repairs_) return false;
  for (SnapshotPtr& lender : file_.lenders()) {
    if (lender->root().where == root_.where) continue;
    try {
      const auto copy = TreeReader(file_, lender->root(), access_).find_same(damaged, key);
      if (!copy || copy->where == damaged.where) continue;
      read(*copy);
      lenders_.push_back(std::move(lender));
      return true;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): another may have it sound
    }
  }
  return false;
}

PageHandle TreeReader::load_and_list(const Ref& ref) const {
  PageHandle page = file_.load(ref, access_);
  if (listed_ != nullptr && ref.unsaved() == nullptr) listed_->emplace_back(ref.place(), page);
  return page;
}

PageHandle TreeReader::load(const Ref& ref, const Key& key) const {
  try {
    return load_and_list(ref);
  } catch (const Error&) {
    PageHandle page;
    if (borrow(ref, key.str(), [&](const Ref& copy) { page = file_.load(copy, access_); })) return page;
    file_.suspect(key.str());
    throw;
  }
}

void TreeReader::append_large(const Cell& cell, ValuePart part, std::string& out) const {
  if (const size_t needed = out.size() + part.size(); needed > out.capacity()) out.reserve(needed);
  const auto append = [&, start = out.size()](const Ref& value) {
    out.resize(start);
    if (part.size() == cell.large_size) return append_large_value(file_, value, access_, out);
    append_large_part(file_, value, cell.large_size, part, access_, out);
  };
  try {
    append(cell.ref);
  } catch (const Error&) {
    if (borrow(cell.ref, cell.key.str(), append)) return;
    file_.suspect(cell.key.str());
    throw;
  }
}

PageHandle TreeReader::load_top(size_t slot, const Ref& ref, Bytes key) const {
  const auto from_file = [&] { return load(ref, {key, {}}); };
  if (top_ == nullptr || ref.unsaved() != nullptr || access_ == Access::kFromDisk || !lenders_.empty())
    return from_file();
  try {
    return top_->find_or(slot, [&] { return TreeReader(file_, root_, access_).load(ref, {key, {}}); });
  } catch (const Error&) {
    // Another version's page must not be kept with this one's.
    PageHandle page;
    if (borrow(ref, key, [&](const Ref& copy) { page = file_.load(copy, access_); })) return page;
    throw;
  }
}

PageHandle TreeReader::leaf_for(Bytes key) const {
  PageHandle page = load_top(TopPages::kRoot, root_, key);
  if (page->is_leaf()) return page;
  const size_t child = page->child_for(key);
  page = load_top(TopPages::slot_of_child(child), page->ref(child), key);
  while (!page->is_leaf()) page = load(page->ref(page->child_for(key)), {key, {}});
  return page;
}

TreeReader::Siblings TreeReader::siblings_needed(Bytes key, const Operation& operation) const {
  Siblings siblings;
  PageHandle parent = load(root_, {key, {}});
  if (parent->is_leaf()) return siblings;
  while (parent->level() > 1) parent = load(parent->ref(parent->child_for(key)), {key, {}});
  const size_t index = parent->child_for(key);
  if (!needs_siblings(*load(parent->ref(index), {key, {}}), operation, file_.geometry())) return siblings;
  if (index + 1 < parent->count()) siblings.push_back(parent->ref(index + 1));
  if (index > 0) siblings.push_back(parent->ref(index - 1));
  return siblings;
}

void TreeReader::warm(const Operation& operation) const {
  const auto warm_around = [&](Bytes key) {
    // Not load(), which would blame this key for a sibling's damage.
    for (const Ref& sibling : siblings_needed(key, operation)) static_cast<void>(load_and_list(sibling));
  };
  warm_around(operation.key);
  if (operation.kind == Kind::kEraseRange && !operation.value.empty()) warm_around(operation.value);
}

void TreeReader::prefetch_siblings(std::span<const Operation> operations) const {
  for (const Operation& operation : operations) {
    for (const Ref& sibling : siblings_needed(operation.key, operation)) file_.prefetch(sibling);
  }
}

void TreeReader::prefetch(Bytes key) const {
  PageHandle page = load(root_, {key, {}});
  while (page->level() > 1) page = load(page->ref(page->child_for(key)), {key, {}});
  if (!page->is_leaf()) file_.prefetch(page->ref(page->child_for(key)));
}

void TreeReader::prefetch(std::span<const Operation> operations) const {
  if (operations.empty()) return;
  std::vector<Ref> reached(operations.size(), root_);
  boost::unordered_flat_set<Place> asked;
  for (unsigned level = load(root_, {})->level(); level > 0; --level) {
    for (size_t i = 0; i < operations.size(); ++i) {
      const PageHandle page = load(reached[i], {operations[i].key, {}});
      if (page->level() != level) return;
      const Ref& child = reached[i] = page->ref(page->child_for(operations[i].key));
      if (asked.insert(child.place()).second) file_.prefetch(child);
    }
  }
}

bool TreeReader::contains(Bytes key) const {
  const PageHandle leaf = leaf_for(key);
  return leaf->holds(leaf->lower_bound(key), key);
}

std::optional<std::string> TreeReader::get(Bytes key) const {
  std::string value;
  if (!append_value(key, {}, value)) return std::nullopt;
  return value;
}

bool TreeReader::append_value(Bytes key, const BeforeValue& before, std::string& out, ValuePart part) const {
  const PageHandle leaf = leaf_for(key);
  const size_t index = leaf->lower_bound(key);
  if (!leaf->holds(index, key)) return false;
  const Cell cell = leaf->cell(index);
  part = part.within(size_of_value(cell));
  if (before) before(part.size());
  if (cell.large()) {
    append_large(cell, part, out);
  } else {
    out.append(cell.value, part.first, part.size());
  }
  return true;
}

std::optional<size_t> TreeReader::value_size(Bytes key) const {
  const PageHandle leaf = leaf_for(key);
  const size_t index = leaf->lower_bound(key);
  return leaf->holds(index, key) ? std::optional(size_of_value(leaf->cell(index))) : std::nullopt;
}

// A stamp covers the gap on its cell's left, and only the leaf's birth the gap after its last cell.
std::pair<bool, Version> TreeReader::last_write(Bytes key) const {
  Version birth = kVersionLimit;  // No hash covers the root's, so a promoted node's source may have lied.
  PageHandle page = load(root_, {key, {}});
  while (!page->is_leaf()) {
    const Ref ref = page->ref(page->child_for(key));
    birth = ref.birth;
    page = load(ref, {key, {}});
  }
  const size_t index = page->lower_bound(key);
  if (page->holds(index, key)) return {true, page->cell(index).value_version()};
  return {false, index < page->count() ? page->stamp(index) : birth};
}

bool TreeReader::walk(const Ref& ref, const Key& low, const KeyRange& range, Direction direction,
                      const CellVisitor& visit) const {
  const PageHandle page = load(ref, low);
  const bool leaf = page->is_leaf();
  const size_t first = leaf ? page->lower_bound(range.low) : page->child_for(range.low);
  const size_t end = range.high.empty() ? page->count() : page->lower_bound(range.high) + (leaf ? 0 : 1);
  const auto index = [&](size_t step) {
    return direction == Direction::kForward ? first + step : end - 1 - step;
  };
  const bool reads_ahead = access_ == Access::kOnce && page->level() == 1;
  for (size_t step = 0, asked = 1; first + step < end; ++step) {
    // The window grows with the walk, so one that stops early has read little in vain.
    for (; reads_ahead && first + asked < end && asked <= 4 * step; ++asked)
      file_.prefetch(page->ref(index(asked)));
    const size_t i = index(step);
    if (!(leaf ? visit(page->cell(i))
               : walk(page->ref(i), i == 0 ? low : page->key(i), range, direction, visit))) {
      return false;
    }
  }
  return true;
}

std::optional<std::string> TreeReader::first_key(const KeyRange& range) const {
  std::optional<std::string> found;
  static_cast<void>(walk(root_, {}, range, Direction::kForward, [&](const Cell& cell) {
    found = cell.key.str();
    return false;
  }));
  return found;
}

void TreeReader::scan(const KeyRange& range, Direction direction, const Visitor& visit,
                      const BeforeLarge& before_large) const {
  std::string key;
  std::string buffer;
  static_cast<void>(walk(root_, {}, range, direction, [&](const Cell& cell) {
    key.assign(cell.key.head).append(cell.key.tail);
    if (!cell.large()) return visit(key, cell.value);
    if (before_large) before_large(cell.large_size);
    buffer.clear();
    append_large(cell, {0, cell.large_size}, buffer);
    return visit(key, buffer);
  }));
}

void TreeReader::scan_keys(const KeyRange& range, Direction direction, const KeyVisitor& visit) const {
  std::string key;
  static_cast<void>(walk(root_, {}, range, direction, [&](const Cell& cell) {
    return visit(key.assign(cell.key.head).append(cell.key.tail));
  }));
}

}  // namespace tidemark
