#include "store/tree/listed_tree.h"

#include <ranges>

#include "base/byte_patch.h"
#include "page/page_image.h"
#include "page/page_pool.h"
#include "page/page_writer.h"
#include "store/disk/file_layout.h"

namespace tidemark {
namespace {

[[noreturn]] void list_does_not_fit() { fail(Code::kCorrupt, "a list of pages does not fit its tree"); }

}  // namespace

class ListedTree::StoredRow {
 public:
  StoredRow(const Snapshot& tree, unsigned level, Access access)
      : tree_(tree), level_(level), access_(access) {}

  // The page that begins at `low`. Each call's must be above the last's.
  Ref move_to(Bytes low) {
    if (parent_ == nullptr || (parent_high_.size() != 0 && parent_high_.compare(low) <= 0)) {
      if (!descend_to(low)) return tree_.root();
      child_ = parent_->child_for(low);
    } else {
      const bool is_next = child_ + 1 < parent_->count() && parent_->key(child_ + 1).compare(low) == 0;
      child_ = is_next ? child_ + 1 : parent_->child_for(low);
    }
    if ((child_ == 0 ? parent_low_ : parent_->key(child_)).compare(low) != 0) list_does_not_fit();
    return parent_->ref(child_);
  }
  // Of that page. It lasts as long as the row.
  [[nodiscard]] Key high() const {
    return parent_ != nullptr && child_ + 1 < parent_->count() ? parent_->key(child_ + 1) : parent_high_;
  }

 private:
  // False if the row is the root alone.
  bool descend_to(Bytes low) {
    const Page* page = keep(tree_.root());
    if (page->level() == level_ && low.empty()) return false;
    if (page->level() <= level_) list_does_not_fit();
    parent_low_ = parent_high_ = {};
    while (page->level() > level_ + 1) {
      const size_t child = page->child_for(low);
      if (child > 0) parent_low_ = page->key(child);
      if (child + 1 < page->count()) parent_high_ = page->key(child + 1);
      page = keep(page->ref(child));
    }
    parent_ = page;
    return true;
  }
  const Page* keep(const Ref& ref) { return kept_.emplace_back(tree_.pages().load(ref, access_)).get(); }

  const Snapshot& tree_;
  const unsigned level_;
  const Access access_;
  std::vector<PageHandle> kept_;  // which the keys view
  const Page* parent_ = nullptr;
  Key parent_low_;
  Key parent_high_;
  size_t child_ = 0;
};

uint64_t ListedTree::fingerprint(unsigned level, Bytes low) { return std::hash<Bytes>()(low) + level; }

// No record is empty, so these places name none.
Ref ListedTree::ref_to(Index index) const {
  const Entry& entry = entries_[index];
  return {entry.birth, entry.hash, FileLayout::where({index, 0}) | (entry.patched ? Ref::kChildless : 0)};
}

std::optional<ListedTree::Index> ListedTree::index_of(const Ref& ref) const {
  if (ref.unsaved() != nullptr || ref.patch()) return std::nullopt;
  const Extent extent = FileLayout(geometry()).extent(ref.where);
  return extent.size == 0 && extent.offset < entries_.size() ? std::optional<Index>(extent.offset)
                                                             : std::nullopt;
}

Bytes ListedTree::low_of(const Entry& entry) const {
  return Bytes(bounds_).substr(entry.bounds_start, entry.low_size);
}

Bytes ListedTree::high_of(const Entry& entry) const {
  return Bytes(bounds_).substr(entry.bounds_start + entry.low_size, entry.high_size);
}

Bytes ListedTree::base_low_of(const Entry& entry) const {
  return Bytes(bounds_).substr(entry.bounds_start + entry.low_size + entry.high_size, entry.base_low_size);
}

Ref ListedTree::add(std::string list) {
  const auto first = static_cast<Index>(entries_.size());
  const size_t bounds_before = bounds_.size();
  try {
    read_page_list(lists_.emplace_back(std::move(list)), [&](const ListedPage& page) {
      if (entries_.size() == kNone) fail(Code::kCorrupt, "the lists have too many pages");
      const auto [base_low, patch] = page.patch.value_or(ListedPage::Patch{});
      entries_.push_back({page.hash, page.birth, patch, bounds_.size(),
                          static_cast<uint16_t>(page.low.size()), static_cast<uint16_t>(page.high.size()),
                          static_cast<uint16_t>(base_low.size()), static_cast<uint8_t>(page.level),
                          page.patch.has_value(), first});
      bounds_.append(page.low).append(page.high).append(base_low);
    });
    if (entries_.size() > first && entries_.back().low_size + entries_.back().high_size != 0)
      fail(Code::kCorrupt, "a list of pages ends before its root");
  } catch (const Error&) {
    entries_.resize(first);
    bounds_.resize(bounds_before);
    lists_.pop_back();
    throw;
  }
  for (Index index = first; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    Index& last = last_.try_emplace(fingerprint(entry.level, low_of(entry)), kNone).first->second;
    entry.earlier = std::exchange(last, index);
  }
  if (entries_.size() > first) root_ = ref_to(static_cast<Index>(entries_.size() - 1));
  return root_;
}

// A page keeps its range for life. So if one is known to begin at a key, it is the last that was listed as
// beginning there, or else the snapshot's. Pages that have gone need no mark, since nobody asks for them.
ListedTree::Index ListedTree::find(unsigned level, Bytes low, Index end) const {
  const auto last = last_.find(fingerprint(level, low));
  return last == last_.end() ? kNone : find_from(last->second, level, low, end);
}

ListedTree::Index ListedTree::find_from(Index from, unsigned level, Bytes low, Index end) const {
  for (; from != kNone; from = entries_[from].earlier) {
    if (from < end && entries_[from].level == level && low_of(entries_[from]) == low) break;
  }
  return from;
}

void ListedTree::build_interior(Index index, Access access, Page& page) const {
  const Entry& entry = entries_[index];
  const unsigned below = entry.level - 1U;
  StoredRow stored(*base_, below, access);
  Cells cells;
  cells.reserve(page.size() / sizeof(Ref));
  Key next{low_of(entry), {}};
  for (std::string low(low_of(entry)); cells.empty() || low != high_of(entry);) {
    if (!cells.empty() && (low.empty() || cells.size() * sizeof(Ref) > page.size())) list_does_not_fit();
    const Index listed = find(below, low, index);
    cells.push_back({.key = next, .ref = listed != kNone ? ref_to(listed) : stored.move_to(low)});
    next = listed != kNone ? Key{high_of(entries_[listed]), {}} : stored.high();
    low.assign(next.head).append(next.tail);
  }
  if (encoded_size(entry.level, cells) > page.size()) list_does_not_fit();
  PageWriter(page).fill(entry.level, cells);
}

void ListedTree::build_leaf(Index index, Access access, Page& page) const {
  std::vector<Bytes> patches;
  Bytes base_low;
  while (index != kNone) {
    const Entry& entry = entries_[index];
    if (!entry.patched) fail(Code::kLoading, "this key can be read once the log has been replayed");
    patches.push_back(entry.patch);
    base_low = base_low_of(entry);
    // A search from the newest each time would be quadratic for a leaf that every step changes.
    index = base_low == low_of(entry) ? find_from(entry.earlier, 0, base_low, entry.first_of_list)
                                      : find(0, base_low, entry.first_of_list);
  }
  const PageHandle stored = base_->pages().load(StoredRow(*base_, 0, access).move_to(base_low), access);
  if (stored->ref_count() > 0) list_does_not_fit();
  std::string flat;
  std::string earlier;
  PageImage::flatten(*stored, flat);
  for (const Bytes patch : patches | std::views::reverse) {
    earlier.swap(flat);
    if (!apply_byte_patch(earlier, patch, page.size(), flat)) list_does_not_fit();
  }
  if (!PageImage::unflatten(flat, page) || !page.is_leaf() || page.ref_count() > 0) list_does_not_fit();
}

PageHandle ListedTree::load(const Ref& ref, Access access) const {
  const std::optional<Index> index = index_of(ref);
  if (!index) return base_->pages().load(ref, access);
  Page* page = PagePool::take(geometry().page_size);
  PageHandle handle = PageHandle::adopt(page);
  entries_[*index].level == 0 ? build_leaf(*index, access, *page) : build_interior(*index, access, *page);
  if (page->hash() != ref.hash) list_does_not_fit();
  return handle;
}

void ListedTree::prefetch(const Ref& ref) const {
  if (!index_of(ref)) base_->pages().prefetch(ref);
}

}  // namespace tidemark
