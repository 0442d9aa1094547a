#include "store/tree/tree_editor.h"

#include <ranges>

#include "page/page_writer.h"
#include "store/damage.h"
#include "store/tree/page_split.h"

namespace tidemark {
namespace {

[[noreturn]] void page_has_changed() {
  fail(Code::kConflict, "that page has changed meanwhile; nothing was erased");
}

}  // namespace

const Page& TreeEditor::load(const Ref& ref, const Key& key) {
  try {
    const PageHandle& page = viewed_.emplace_back(file_.load(ref, Access::kKeep));
    if (trial_ != nullptr && ref.unsaved() == nullptr) trial_->emplace_back(ref.place(), page);
    return *page;
  } catch (const Error&) {
    file_.suspect(key.str());
    throw;
  }
}

Page* TreeEditor::own(const Ref& ref, const Key& key) {
  if (Page* page = change_.own_page(ref)) return page;
  const Page& old = load(ref, key);
  Page* page = change_.make_page();
  trial_ != nullptr ? PageWriter(*page).copy_beside_settling(old) : PageWriter(*page).copy(old);
  if (trial_ == nullptr && ref.unsaved() == nullptr)
    old.recently_used.store(false, std::memory_order_relaxed);
  change_.drop(ref);
  return page;
}

Ref TreeEditor::make(unsigned level, std::span<const Cell> cells) {
  Page* page = change_.make_page();
  PageWriter(*page).fill(level, cells);
  return born_now(page);
}

Ref TreeEditor::make_value_page(Version birth, std::span<const Ref> parts, Bytes rest) {
  Page* page = change_.make_page();
  PageWriter(*page).fill_value(parts, rest);
  return Ref::to_unsaved(page, birth);
}

void TreeEditor::descend(Bytes key) {
  put_in_place_.reset();
  path_.clear();
  viewed_.clear();
  change_.recycle();
  Page* page = own(root_, {key, {}});
  root_ = born_now(page);
  while (!page->is_leaf()) {
    const size_t index = page->child_for(key);
    Page* child = own(page->ref(index), {key, {}});
    PageWriter(*page).set_ref(index, born_now(child));
    path_.push_back({page, index});
    page = child;
  }
  path_.push_back({page, page->lower_bound(key)});
}

// Does what descend() would, if the key belongs just after the last one put. Sorted loads mostly do.
bool TreeEditor::step_right(Bytes key) {
  if (std::exchange(put_in_place_, std::nullopt) != version_) return false;
  if (path_.back().page->key(path_.back().index).compare(key) >= 0) return false;
  for (const auto [page, index] : std::views::reverse(path_)) {
    if (index + 1 == page->count()) continue;
    if (page->key(index + 1).compare(key) <= 0) return false;
    break;
  }
  ++path_.back().index;
  return true;
}

void TreeEditor::confine_to(const Ref& subtree) {
  put_in_place_.reset();
  root_ = subtree;
  confined_ = true;
}

void TreeEditor::attach(Bytes key, unsigned level, const Ref& subtree) {
  put_in_place_.reset();
  Page* page = own(root_, {key, {}});
  root_ = Ref::to_unsaved(page, std::max(root_.birth, subtree.birth));
  while (page->level() > level + 1) {
    const size_t index = page->child_for(key);
    const Ref old = page->ref(index);
    Page* child = own(old, {key, {}});
    PageWriter(*page).set_ref(index, Ref::to_unsaved(child, std::max(old.birth, subtree.birth)));
    page = child;
  }
  PageWriter(*page).set_ref(page->child_for(key), subtree);
}

Cells TreeEditor::cells_at(size_t depth) const {
  Cells cells;
  cells.reserve(path_[depth].page->count() + 2);
  path_[depth].page->append_cells(cells);
  return cells;
}

const Page* TreeEditor::sibling(size_t depth, bool right) try {
  if (depth == 0 || apart_) return nullptr;
  const auto [parent, own_index] = path_[depth - 1];
  if (right ? own_index + 1 == parent->count() : own_index == 0) return nullptr;
  const size_t index = right ? own_index + 1 : own_index - 1;
  Key low = parent->key(index);
  for (size_t above = depth - 1; low.size() == 0 && above-- > 0;)
    low = path_[above].page->key(path_[above].index);
  return &load(parent->ref(index), low);
} catch (const Error&) {
  met_bad_sibling_ = true;
  throw;
}

void TreeEditor::backdate_next_put(Version written) {
  if (written == 0 || written >= version_)
    fail(Code::kCorrupt, "a commit puts back a value that is no older");
  backdated_ = written;
}

void TreeEditor::put(Bytes key, Bytes value) {
  if (key.empty() || key.size() > geometry_.max_key()) {
    fail(Code::kInvalid, "a key has {} bytes; with this page size it must have 1 to {}", key.size(),
         geometry_.max_key());
  }
  Cell cell{.key = {key, {}}, .value = value, .stamp = version_, .written = std::exchange(backdated_, 0)};
  if (geometry_.is_large(key.size(), value.size())) {
    const Version birth = cell.value_version();
    cell.written = 0;
    cell.large_size = static_cast<uint32_t>(std::exchange(cell.value, {}).size());
    file_.note_large_value(birth);
    cell.ref =
        build_large_value(value, geometry_, std::bind_front(&TreeEditor::make_value_page, this, birth));
  }
  if (!step_right(key)) descend(key);
  const size_t depth = path_.size() - 1;
  const auto [leaf, index] = path_.back();
  const bool replace = leaf->holds(index, key);
  const size_t used = leaf->used_bytes();
  if (PageWriter(*leaf).try_put(index, replace, cell)) {
    if (depth > 0 && leaf->used_bytes() < used && is_sparse(leaf->used_bytes(), leaf->size())) {
      rewrite(depth, {cells_at(depth), true});
    } else {
      put_in_place_ = version_;
    }
    return;
  }

  Edit edit{cells_at(depth)};
  if (replace) {
    const Cell old = std::exchange(edit.cells[index], cell);
    if (old.large()) change_.drop_tree(old.ref);
    edit.shrank = cell_size(0, cell) < cell_size(0, old);
  } else {
    edit.cells.insert(edit.cells.begin() + static_cast<ptrdiff_t>(index), cell);
    if (encoded_size(0, edit.cells) > leaf->size()) {
      const Page* next = index == leaf->count() ? sibling(depth, true) : nullptr;
      if (continues_run(edit.cells, index, next != nullptr && next->count() > 0 ? next->stamp(0) : 0)) {
        edit.run_end = index;
      }
    }
  }
  rewrite(depth, std::move(edit));
}

// A stored page is not kept. If it had rotted, no follower could mend it, as none would have the new value.
ValuePieces TreeEditor::take_apart_in_memory(Bytes key, const Cell& cell) try {
  ValuePieces pieces = take_apart(file_, cell.ref, cell.large_size);
  for (const Ref& part : pieces.full) {
    if (part.unsaved() == nullptr) file_.prefetch(part);
  }
  for (Ref& part : pieces.full) {
    if (part.unsaved() == nullptr) {
      pieces.other.push_back(part);
      part = make_value_page(version_, {}, file_.load(part, Access::kOnce)->value_bytes());
    }
    part.birth = version_;
  }
  return pieces;
} catch (const Error&) {
  file_.suspect(key);
  throw;
}

void TreeEditor::append(Bytes key, Bytes suffix) {
  descend(key);
  const size_t depth = path_.size() - 1;
  const auto [leaf, index] = path_.back();
  Edit edit{cells_at(depth)};
  if (!leaf->holds(index, key) || !edit.cells[index].large())
    fail(Code::kCorrupt, "a commit appends to a large value that is not there");
  Cell& cell = edit.cells[index];
  ValuePieces pieces = take_apart_in_memory(key, cell);
  file_.note_large_value(version_);
  cell.ref = build_large_value(pieces.full, pieces.rest.append(suffix), geometry_,
                               std::bind_front(&TreeEditor::make_value_page, this, version_));
  cell.large_size += static_cast<uint32_t>(suffix.size());
  cell.stamp = version_;
  for (const Ref& page : pieces.other) change_.drop(page);
  rewrite(depth, std::move(edit));
}

bool TreeEditor::erase(Bytes key) {
  if (!reader().contains(key)) return false;
  descend(key);
  erase_cells(path_.back().index, path_.back().index + 1);
  return true;
}

bool TreeEditor::try_restamp(Page& leaf, size_t index) {
  Cell cell = leaf.cell(index);
  if (cell.stamp == version_) return true;
  // The cell moves within the page, so it is written from a copy.
  const Bytes copy = scratch_.assign(cell.key.head).append(cell.key.tail).append(cell.value);
  cell.value = copy.substr(cell.key.size());
  cell.key = {copy.substr(0, cell.key.size()), {}};
  cell.restamp(version_);
  return PageWriter(leaf).try_put(index, true, cell);
}

void TreeEditor::erase_cells(size_t first, size_t end) {
  const size_t depth = path_.size() - 1;
  Page& leaf = *path_.back().page;
  if (end == first + 1 && PageWriter(leaf).try_erase(first)) {
    end = first;
    const bool sparse = depth > 0 && is_sparse(leaf.used_bytes(), leaf.size());
    if (!sparse && (first == leaf.count() || try_restamp(leaf, first))) return;
  }
  Cells cells = cells_at(depth);
  if (end < cells.size()) cells[end].restamp(version_);
  for (size_t i = first; i < end; ++i) {
    if (cells[i].large()) change_.drop_tree(cells[i].ref);
  }
  cells.erase(cells.begin() + static_cast<ptrdiff_t>(first), cells.begin() + static_cast<ptrdiff_t>(end));
  rewrite(depth, {std::move(cells), true});
}

// Whole subtrees go first, without their leaves being read. The range's first leaf inherits their keys on its
// right, which needs no stamp.
void TreeEditor::erase_range(const KeyRange& range) {
  while (const auto key = reader().first_key(range)) {
    descend(*key);
    if (erase_subtrees_before(range.high)) continue;
    const auto [leaf, first] = path_.back();
    erase_cells(first, range.high.empty() ? leaf->count() : leaf->lower_bound(range.high));
  }
}

Ref TreeEditor::replace_by_empty(const Ref& ref, unsigned level) {
  change_.drop_tree(ref);
  Cell entry{.ref = make(0, {})};
  for (unsigned above = 1; above <= level; ++above) entry.ref = make(above, {&entry, 1});
  return entry.ref;
}

// Returns the entries that take the page's place in its parent. The first one's key is left to the caller.
Cells TreeEditor::divide(const Ref& ref, unsigned level, const KeyRange& whole, const KeyRange& part) {
  const Digest divided = hash_of(ref);
  // No page has this hash, so only its records can mend it.
  const auto lost_from = [&](Bytes low) {
    const Digest hash = sha256({bytes_of(divided), bytes_of(version_), low});
    return Ref{version_, hash, FileLayout::lost(load_fixed<uint32_t>(bytes_of(hash).data()))};
  };
  Cells entries;
  if (part.low != whole.low) entries.push_back({.ref = lost_from(whole.low)});
  entries.push_back({.key = {part.low, {}}, .ref = replace_by_empty(ref, level)});
  if (part.high != whole.high) entries.push_back({.key = {part.high, {}}, .ref = lost_from(part.high)});
  entries.front().key = {};
  return entries;
}

void TreeEditor::clear_part(const KeyRange& part, Version name) {
  keep_apart();
  path_.clear();
  KeyRange reached;
  // A page that this change may still alter must not be hashed.
  const auto is_named = [&](const Ref& ref) {
    return change_.own_page(ref) == nullptr && name_for_parts(hash_of(ref)) == name;
  };
  if (is_named(root_)) {
    const Cells entries = divide(root_, 0, reached, part);
    root_ = entries.size() == 1 ? entries.front().ref : make(1, entries);
    return;
  }
  Page* page = own(root_, {part.low, {}});
  root_ = born_now(page);
  while (!page->is_leaf()) {
    const size_t index = page->child_for(part.low);
    const Ref ref = page->ref(index);
    path_.push_back({page, index});
    reached = page->child_range(index, reached);
    if (!reached.high.empty() && (part.high.empty() || part.high > reached.high)) break;
    if (is_named(ref)) {
      Cells entries = divide(ref, page->level() - 1, reached, part);
      entries.front().key = page->key(index);
      Cells cells = cells_at(path_.size() - 1);
      cells.insert(cells.erase(cells.begin() + static_cast<ptrdiff_t>(index)), entries.begin(),
                   entries.end());
      return rewrite(path_.size() - 1, {std::move(cells)});
    }
    Page* child = own(ref, {part.low, {}});
    PageWriter(*page).set_ref(index, born_now(child));
    page = child;
  }
  page_has_changed();
}

// No gap widens, since the neighbours keep their ranges.
void TreeEditor::clear_page(const KeyRange& range, Version birth) {
  put_in_place_.reset();
  if (birth >= kVersionLimit) return clear_part(range, birth);
  KeyRange reached;
  if (reached == range && root_.birth == birth) {
    root_ = replace_by_empty(root_, 0);
    return;
  }
  Page* page = own(root_, {range.low, {}});
  root_ = born_now(page);
  while (!page->is_leaf()) {
    const size_t index = page->child_for(range.low);
    const Ref ref = page->ref(index);
    reached = page->child_range(index, reached);
    if (reached == range && ref.birth == birth)
      return PageWriter(*page).set_ref(index, replace_by_empty(ref, page->level() - 1));
    Page* child = own(ref, {range.low, {}});
    PageWriter(*page).set_ref(index, born_now(child));
    page = child;
  }
  const size_t index = page->lower_bound(range.low);
  if (range.high == range.low + '\0' && page->holds(index, range.low)) {
    const Cell cell = page->cell(index);
    if (cell.large() && cell.ref.birth == birth && erase(range.low)) return;
  }
  page_has_changed();
}

bool TreeEditor::ends_before(size_t depth, size_t child, Bytes end) const {
  if (end.empty()) return true;
  while (child + 1 == path_[depth].page->count()) {
    if (depth == 0) return false;
    child = path_[--depth].index;
  }
  return path_[depth].page->key(child + 1).compare(end) <= 0;
}

bool TreeEditor::erase_subtrees_before(Bytes end) {
  for (size_t depth = path_.size() - 1; depth-- > 0;) {
    const auto [page, index] = path_[depth];
    if (index + 1 == page->count()) continue;
    size_t kept = index + 1;
    for (; kept < page->count() && ends_before(depth, kept, end); ++kept)
      change_.prefetch_to_drop(page->ref(kept));
    if (kept == index + 1) return false;
    for (size_t i = index + 1; i < kept; ++i) change_.drop_tree(page->ref(i));
    Cells cells = cells_at(depth);
    cells.erase(cells.begin() + static_cast<ptrdiff_t>(index + 1),
                cells.begin() + static_cast<ptrdiff_t>(kept));
    rewrite(depth, {std::move(cells), true});
    return true;
  }
  return false;
}

// The siblings whose cells are pooled with the page's: one if that is enough, since each is then rewritten.
TreeEditor::Partners TreeEditor::choose_partners(size_t depth, const Edit& edit, size_t size) {
  const size_t page_size = geometry_.page_size;
  const bool sparse = edit.shrank && is_sparse(size, page_size);
  if (!sparse && (size <= page_size || edit.run_end)) return {};
  const size_t room = sparse ? page_size : 2 * page_size * 15 / 16;
  // Deletes tend to sweep upwards, so the page on the left is the one that has thinned out.
  for (const bool right : {!sparse, sparse}) {
    const Page* other = sibling(depth, right);
    if (other != nullptr && size + other->used_bytes() <= room) return {.left = !right, .right = right};
  }
  return {.left = sibling(depth, false) != nullptr, .right = sibling(depth, true) != nullptr};
}

void TreeEditor::join(size_t depth, bool right, Cells& cells) {
  const Page& other = *sibling(depth, right);
  const auto [parent, index] = path_[depth - 1];
  Cells theirs;
  theirs.reserve(other.count() + cells.size());
  other.append_cells(theirs);
  if (!right) std::swap(cells, theirs);
  if (!other.is_leaf()) {
    theirs.front().key = parent->key(right ? index + 1 : index);
  } else if (!theirs.empty()) {
    theirs.front().restamp(version_);
  }
  cells.insert(cells.end(), theirs.begin(), theirs.end());
}

// Returns the new pages' entries for their parent. The first one's key is left to the caller.
Cells TreeEditor::make_pages(unsigned level, const Edit& edit) {
  Cells entries;
  for (const auto piece : split_cells(level, edit.cells, geometry_.page_size, edit.run_end)) {
    Cell entry{.ref = make(level, piece)};
    if (!entries.empty())
      entry.key = level == 0 ? separator((piece.data() - 1)->key, piece[0].key) : piece[0].key;
    entries.push_back(entry);
  }
  return entries;
}

// Replaces the page at this depth of the path, and as many above it as that takes.
void TreeEditor::rewrite(size_t depth, Edit edit) {
  if (depth == 0) {
    rewrite_root(std::move(edit));
    return;
  }
  const unsigned level = path_[depth].page->level();
  const auto [parent, index] = path_[depth - 1];
  const auto [left, right] = choose_partners(depth, edit, encoded_size(level, edit.cells));
  if (right) join(depth, true, edit.cells);
  if (left) join(depth, false, edit.cells);
  const size_t first = left ? index - 1 : index;
  const size_t replaced = (right ? index + 2 : index + 1) - first;
  for (size_t i = first; i < first + replaced; ++i) change_.drop(parent->ref(i));

  Cells entries = make_pages(level, edit);
  if (replaced == 1 && entries.size() == 1) {
    PageWriter(*parent).set_ref(index, entries[0].ref);
    return;
  }
  // Keys that move up from interior pages may view the parent itself.
  if (level == 0 && PageWriter(*parent).try_replace_children(first, replaced, entries)) return;
  entries[0].key = parent->key(first);
  Edit above{cells_at(depth - 1), entries.size() < replaced};
  const auto at = above.cells.begin() + static_cast<ptrdiff_t>(first);
  above.cells.insert(above.cells.erase(at, at + static_cast<ptrdiff_t>(replaced)), entries.begin(),
                     entries.end());
  if (edit.run_end && 3 * (first + entries.size()) >= 2 * above.cells.size())
    above.run_end = first + entries.size() - 1;
  rewrite(depth - 1, std::move(above));
}

void TreeEditor::rewrite_root(Edit edit) {
  unsigned level = path_[0].page->level();
  if (confined_) {
    const size_t size = encoded_size(level, edit.cells);
    if (size > geometry_.page_size || (edit.shrank && is_sparse(size, geometry_.page_size))) throw Escaped{};
  }
  change_.drop(root_);
  while (!confined_ && level > 0 && edit.cells.size() == 1) {
    const Ref child = edit.cells[0].ref;
    edit.cells.clear();
    load(child, {}).append_cells(edit.cells);
    change_.drop(child);
    --level;
  }
  for (edit = {make_pages(level, edit)}; edit.cells.size() > 1; edit = {make_pages(level, edit)}) ++level;
  TIDEMARK_CHECK(level <= kMaxLevel);
  root_ = edit.cells[0].ref;
}

}  // namespace tidemark
