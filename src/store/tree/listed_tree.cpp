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
Ref ListedTree::Entry::ref() const {
  return {birth, hash, FileLayout::where({index, 0}) | (patched ? Ref::kChildless : 0)};
}

const ListedTree::Entry* ListedTree::entry_of(const Ref& ref) const {
  if (ref.unsaved() != nullptr || ref.patch()) return nullptr;
  const Extent extent = FileLayout(geometry()).extent(ref.where);
  if (extent.size != 0) return nullptr;
  const std::shared_lock lock(mutex_);
  return extent.offset < entries_.size() ? &entries_[extent.offset] : nullptr;
}

Ref ListedTree::add(std::string list) {
  auto kept = std::make_unique<const std::string>(std::move(list));
  auto bounds = std::make_unique<std::string>();
  std::vector<Entry> added;
  read_page_list(*kept, [&](const ListedPage& page) {
    const auto [base_low, patch] = page.patch.value_or(ListedPage::Patch{});
    added.push_back({.hash = page.hash,
                     .birth = page.birth,
                     .patch = patch,
                     .low_size = static_cast<uint16_t>(page.low.size()),
                     .high_size = static_cast<uint16_t>(page.high.size()),
                     .base_low_size = static_cast<uint16_t>(base_low.size()),
                     .level = static_cast<uint8_t>(page.level),
                     .patched = page.patch.has_value()});
    bounds->append(page.low).append(page.high).append(base_low);
  });
  if (added.empty()) return root_;
  if (added.back().low_size + added.back().high_size != 0)
    fail(Code::kCorrupt, "a list of pages ends before its root");
  if (entries_.size() + added.size() > UINT32_MAX) fail(Code::kCorrupt, "the lists have too many pages");
  const char* next_bounds = bounds->data();
  viewed_.push_back(std::move(kept));
  viewed_.push_back(std::move(bounds));

  const std::lock_guard lock(mutex_);
  const auto first = static_cast<Index>(entries_.size());
  for (Index index = first; const Entry& each : added) {
    Entry& entry = entries_.emplace_back(each);
    entry.bounds = next_bounds;
    next_bounds += entry.low_size + entry.high_size + entry.base_low_size;
    entry.index = index++;
    entry.first_of_list = first;
    entry.earlier = std::exchange(last_[fingerprint(entry.level, entry.low())], &entry);
  }
  return root_ = entries_.back().ref();
}

// A page keeps its range for life. So if one is known to begin at a key, it is the last that was listed as
// beginning there, or else the snapshot's. Pages that have gone need no mark, since nobody asks for them.
const ListedTree::Entry* ListedTree::find(unsigned level, Bytes low, Index end) const {
  const std::shared_lock lock(mutex_);
  const auto last = last_.find(fingerprint(level, low));
  return last == last_.end() ? nullptr : find_from(last->second, level, low, end);
}

const ListedTree::Entry* ListedTree::find_from(const Entry* from, unsigned level, Bytes low, Index end) {
  while (from != nullptr && (from->index >= end || from->level != level || from->low() != low))
    from = from->earlier;
  return from;
}

void ListedTree::build_interior(const Entry& entry, Access access, Page& page) const {
  const unsigned below = entry.level - 1U;
  StoredRow stored(*base_, below, access);
  Cells cells;
  cells.reserve(page.size() / sizeof(Ref));
  Key next{entry.low(), {}};
  for (std::string low(entry.low()); cells.empty() || low != entry.high();) {
    if (!cells.empty() && (low.empty() || cells.size() * sizeof(Ref) > page.size())) list_does_not_fit();
    const Entry* listed = find(below, low, entry.index);
    cells.push_back({.key = next, .ref = listed != nullptr ? listed->ref() : stored.move_to(low)});
    next = listed != nullptr ? Key{listed->high(), {}} : stored.high();
    low.assign(next.head).append(next.tail);
  }
  if (encoded_size(entry.level, cells) > page.size()) list_does_not_fit();
  PageWriter(page).fill(entry.level, cells);
}

void ListedTree::build_leaf(const Entry& entry, Access access, Page& page) const {
  std::vector<Bytes> patches;
  Bytes base_low;
  for (const Entry* leaf = &entry; leaf != nullptr;) {
    if (!leaf->patched) fail(Code::kLoading, "this key can be read once the log has been replayed");
    patches.push_back(leaf->patch);
    base_low = leaf->base_low();
    // A search from the newest each time would be quadratic for a leaf that every step changes.
    leaf = base_low == leaf->low() ? find_from(leaf->earlier, 0, base_low, leaf->first_of_list)
                                   : find(0, base_low, leaf->first_of_list);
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
  const Entry* entry = entry_of(ref);
  if (entry == nullptr) return base_->pages().load(ref, access);
  Page* page = PagePool::take(geometry().page_size);
  PageHandle handle = PageHandle::adopt(page);
  entry->level == 0 ? build_leaf(*entry, access, *page) : build_interior(*entry, access, *page);
  if (page->hash() != ref.hash) list_does_not_fit();
  return handle;
}

void ListedTree::prefetch(const Ref& ref) const {
  if (entry_of(ref) == nullptr) base_->pages().prefetch(ref);
}

}  // namespace tidemark
