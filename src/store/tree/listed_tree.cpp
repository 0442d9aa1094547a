#include "store/tree/listed_tree.h"

#include <ranges>

#include "base/byte_patch.h"
#include "page/page_image.h"
#include "page/page_pool.h"
#include "page/page_writer.h"
#include "page/pending_leaf.h"

namespace tidemark {
namespace {

[[noreturn]] void list_does_not_fit() { fail(Code::kCorrupt, "a list of pages does not fit its tree"); }

}  // namespace

class ListedTree::BaseRow {
 public:
  // A scrub is after the leaf, and would read the pages above it again for each.
  BaseRow(const ListedTree& tree, unsigned level, Access access)
      : tree_(tree), level_(level), access_(uses_cache(access) ? access : Access::kOnce) {}

  // The page whose range holds the key.
  Ref around(Bytes key) { return descend_to(key) ? parent_->ref(parent_->child_for(key)) : tree_.base_; }

  // The page that begins at `low`. Each call's must be above the last's.
  Ref move_to(Bytes low) {
    if (parent_ == nullptr || (parent_high_.size() != 0 && parent_high_.compare(low) <= 0)) {
      if (!descend_to(low)) return tree_.base_;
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
    if (level_ == 0 && tree_.base_.childless() && low.empty()) return false;
    const Page* page = keep(tree_.base_);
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
  const Page* keep(const Ref& ref) { return kept_.emplace_back(tree_.pages_.load(ref, access_)).get(); }

  const ListedTree& tree_;
  const unsigned level_;
  const Access access_;
  boost::container::small_vector<PageHandle, 8> kept_;  // which the keys view
  const Page* parent_ = nullptr;
  Key parent_low_;
  Key parent_high_;
  size_t child_ = 0;
};

uint64_t ListedTree::fingerprint(unsigned level, Bytes low) { return std::hash<Bytes>()(low) + level; }

Ref ListedTree::ref_of(const Entry& entry) {
  return {entry.birth, entry.hash,
          FileLayout::listed(entry.index) | (entry.level == 0 ? Ref::kChildless : 0)};
}

const ListedTree::Entry& ListedTree::entry_of(const Ref& ref) const {
  const uint64_t index = FileLayout(geometry()).extent(ref.where).offset;
  if (index >= entries_.size()) list_does_not_fit();
  return entries_[index];
}

void ListedTree::add(Bytes list) {
  std::string text;
  text.reserve(list.size());
  std::vector<Entry> added;
  read_page_list(list, [&](const ListedPage& page) {
    const Bytes base_low = page.base_low == page.low ? Bytes() : page.base_low.value_or(Bytes());
    if (page.content.size() > UINT16_MAX) fail(Code::kCorrupt, "a list of pages has an impossible leaf");
    added.push_back({.hash = page.hash,
                     .birth = page.birth,
                     .low_size = static_cast<uint16_t>(page.low.size()),
                     .high_size = static_cast<uint16_t>(page.high.size()),
                     .base_low_size = static_cast<uint16_t>(base_low.size()),
                     .content_size = static_cast<uint16_t>(page.content.size()),
                     .level = static_cast<uint8_t>(page.level),
                     .patched = page.base_low.has_value(),
                     .same_base = page.base_low == page.low});
    text.append(page.low).append(page.high).append(base_low).append(page.content);
  });
  if (added.empty()) return;
  if (added.back().low_size + added.back().high_size != 0)
    fail(Code::kCorrupt, "a list of pages ends before its root");
  if (entries_.size() + added.size() >= kNone) fail(Code::kCorrupt, "the lists have too many pages");
  const char* next = texts_.emplace_back(Bytes(text)).data();
  text_bytes_ += text.size();

  const auto first = static_cast<Index>(entries_.size());
  for (Index index = first; const Entry& each : added) {
    Entry& entry = entries_.emplace_back(each);
    entry.text = next;
    next = entry.content().end();
    entry.index = index++;
    entry.first_of_list = first;
    const auto [last, is_new] = last_.try_emplace(fingerprint(entry.level, entry.low()), entry.index);
    if (!is_new) entry.earlier = std::exchange(last->second, entry.index);
    if (is_new)
      unsaved_.memory += entry.patched ? sizeof(Page) + PendingLeaf::image_bytes({}) : geometry().page_size;
    if (entry.patched) unsaved_.memory += entry.content_size;
  }
  unsaved_.pages = last_.size();
  unsaved_.memory = std::min(unsaved_.memory, unsaved_.pages * geometry().page_size);
  root_ = ref_of(entries_.back());
}

uint64_t ListedTree::bytes() const {
  return text_bytes_ + entries_.size() * sizeof(Entry) + last_.bucket_count() * sizeof(*last_.begin());
}

// A page keeps its range for life. So if one is known to begin at a key, it is the last that was listed as
// beginning there, or else the base's. Pages that have gone need no mark, since nobody asks for them.
const ListedTree::Entry* ListedTree::find(unsigned level, Bytes low, Index end) const {
  const auto last = last_.find(fingerprint(level, low));
  return last == last_.end() ? nullptr : find_from(last->second, level, low, end);
}

const ListedTree::Entry* ListedTree::find_from(Index from, unsigned level, Bytes low, Index end) const {
  for (; from != kNone; from = entries_[from].earlier) {
    if (const Entry& entry = entries_[from]; from < end && entry.level == level && entry.low() == low)
      return &entry;
  }
  return nullptr;
}

ListedTree::Ancestry ListedTree::ancestry_of(const Entry& leaf) const {
  Ancestry line{&leaf};
  while (line.back()->patched) {
    const Entry& last = *line.back();
    // A search from the newest each time would be quadratic for a leaf that every step changes.
    const Entry* earlier = last.same_base ? find_from(last.earlier, 0, last.low(), last.first_of_list)
                                          : find(0, last.base_low(), last.first_of_list);
    if (earlier == nullptr) break;
    line.push_back(earlier);
  }
  return line;
}

void ListedTree::build_interior(const Entry& entry, Access access, Page& page) const {
  const unsigned below = entry.level - 1U;
  BaseRow base(*this, below, access);
  Cells cells;
  cells.reserve(page.size() / sizeof(Ref));
  Key next{entry.low(), {}};
  for (std::string low(entry.low()); cells.empty() || low != entry.high();) {
    if (!cells.empty() && (low.empty() || cells.size() * sizeof(Ref) > page.size())) list_does_not_fit();
    const Entry* listed = find(below, low, entry.index);
    cells.push_back({.key = next, .ref = listed != nullptr ? ref_of(*listed) : base.move_to(low)});
    next = listed != nullptr ? Key{listed->high(), {}} : base.high();
    low.assign(next.head).append(next.tail);
  }
  if (encoded_size(entry.level, cells) > page.size()) list_does_not_fit();
  PageWriter(page).fill(entry.level, cells);
}

void ListedTree::build_leaf(const Entry& entry, Access access, Page& page) const {
  Ancestry line = ancestry_of(entry);
  std::string flat;
  if (const Entry& oldest = *line.back(); oldest.patched) {
    const PageHandle base = pages_.load(BaseRow(*this, 0, access).move_to(oldest.base_low()), access);
    if (base->ref_count() > 0) list_does_not_fit();
    PageImage::flatten(*base, flat);
  } else {
    flat = oldest.content();
    line.pop_back();
  }
  std::string earlier;
  for (const Entry* leaf : line | std::views::reverse) {
    earlier.swap(flat);
    if (!apply_byte_patch(earlier, leaf->content(), page.size(), flat)) list_does_not_fit();
  }
  if (!PageImage::unflatten(flat, page) || !page.is_leaf() || page.ref_count() > 0) list_does_not_fit();
}

PageHandle ListedTree::load(const Ref& ref, Access access) const {
  if (!is_listed(ref)) return pages_.load(ref, access);
  const Entry& entry = entry_of(ref);
  Page* page = PagePool::take(geometry().page_size);
  PageHandle handle = PageHandle::adopt(page);
  entry.level == 0 ? build_leaf(entry, access, *page) : build_interior(entry, access, *page);
  if (page->hash() != ref.hash) list_does_not_fit();
  return handle;
}

std::optional<ListedTree::BasePatch> ListedTree::as_patch(const Ref& leaf) const try {
  const Ancestry line = ancestry_of(entry_of(leaf));
  if (!line.back()->patched) return std::nullopt;
  std::string patch;
  for (const Entry* each : line | std::views::reverse) {
    patch = each == line.back() ? std::string(each->content()) : join_byte_patches(patch, each->content());
    if (patch.size() > PendingLeaf::most_patch_bytes(geometry().page_size)) return std::nullopt;
  }
  return BasePatch{BaseRow(*this, 0, Access::kKeep).move_to(line.back()->base_low()), std::move(patch)};
} catch (const Error&) {
  return std::nullopt;
}

std::optional<Ref> ListedTree::first_to_read(const Ref& ref) const try {
  if (!is_listed(ref)) return ref;
  const Entry& entry = entry_of(ref);
  BaseRow base(*this, entry.level, Access::kKeepIfPrompt);
  if (entry.level > 0) return base.around(entry.low());
  const Entry& oldest = *ancestry_of(entry).back();
  return oldest.patched ? std::optional(base.around(oldest.base_low())) : std::nullopt;
} catch (const NotCached&) {
  return std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

void ListedTree::prefetch(const Ref& ref) const {
  if (const auto wanted = first_to_read(ref)) pages_.prefetch(*wanted);
}

void ListedTree::prefetch_all(std::span<const Ref> refs) const {
  std::vector<Ref> all;
  for (const Ref& ref : refs) {
    if (const auto wanted = first_to_read(ref)) all.push_back(*wanted);
  }
  pages_.prefetch_all(all);
}

}  // namespace tidemark
