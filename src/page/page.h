// A page in memory: a small header, followed by the page's image as docs/internals/format.md lays it out.
// Once a snapshot can reach a page, its hashed bytes never change.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>

#include "page/cell.h"
#include "page/geometry.h"

namespace tidemark {

class alignas(64) Page {
 public:
  // Leaves are level 0. The pages of a large value have this level.
  static constexpr unsigned kValueLevel = 255;

  [[nodiscard]] unsigned level() const { return layout().level; }
  [[nodiscard]] bool is_leaf() const { return level() == 0; }
  [[nodiscard]] bool is_interior() const { return !is_leaf() && level() != kValueLevel; }
  // The cells of a leaf, or the children of an interior page.
  [[nodiscard]] size_t count() const { return is_leaf() ? layout().keys : layout().refs; }
  [[nodiscard]] Key key(size_t index) const;
  [[nodiscard]] Version stamp(size_t index) const;
  [[nodiscard]] Cell cell(size_t index) const;
  void append_cells(Cells& out) const;

  // Every page that this one points to: children, large values, or parts of a large value.
  [[nodiscard]] size_t ref_count() const { return layout().refs; }
  [[nodiscard]] Ref ref(size_t index) const;
  [[nodiscard]] uint64_t where(size_t index) const {
    return std::atomic_ref(refs()[index].where).load(std::memory_order_acquire);
  }

  // Asks the processor for the start of the page, which holds all the keys of most interior ones. A search
  // would miss its cache for one line after another.
  void prefetch_start() const {
    for (size_t offset = 0; offset < 1024; offset += 64) __builtin_prefetch(image() + offset);
  }
  // Likewise for the start of each child that is held by pointer.
  void prefetch_unsaved_children() const;
  // In a leaf, the first cell at or after `key`, or count().
  [[nodiscard]] size_t lower_bound(Bytes key) const;
  [[nodiscard]] bool holds(size_t index, Bytes wanted) const {
    return index < count() && key(index).compare(wanted) == 0;
  }
  // In an interior page, the child whose range holds `key`.
  [[nodiscard]] size_t child_for(Bytes key) const;
  // The range of a child, given this page's own.
  [[nodiscard]] KeyRange child_range(size_t index, const KeyRange& own) const;

  // In a page of a large value, the bytes that follow those of its parts.
  [[nodiscard]] Bytes value_bytes() const;

  // Only PageSource::load gives the cells of such a leaf: see page/pending_leaf.h.
  [[nodiscard]] bool pending() const { return pending_; }

  [[nodiscard]] size_t size() const { return size_; }
  // Of memory. It leaves out the header of a whole page, which the cache's size allows for.
  [[nodiscard]] size_t footprint() const { return size_ + (pending_ ? sizeof(Page) : 0); }
  [[nodiscard]] size_t used_bytes() const { return layout().end + ref_count() * sizeof(Ref); }
  // Computed on first use. Thread-safe.
  [[nodiscard]] const Digest& hash() const;

 private:
  friend class PageWriter;
  friend class PagePool;
  friend class PageHandle;
  friend class PageImage;
  friend class PageHasher;
  friend class LeafComparison;
  friend class SmallFrames;
  friend class SplicedLeaf;
  friend struct PendingLeaf;

  struct Layout {
    uint32_t checksum;  // only in a bare page; the hash covers what follows it
    uint16_t level;
    uint16_t keys;
    uint16_t refs;
    uint16_t prefix;
    uint16_t end;
    uint16_t unused;
  };
  static constexpr uint16_t kLargeFlag = 0x8000;
  static constexpr uint16_t kWrittenFlag = 0x4000;
  static constexpr unsigned kStampBits = 53;

  explicit Page(uint32_t size) : size_(static_cast<uint16_t>(size)) {}
  [[nodiscard]] char* image() const { return const_cast<char*>(reinterpret_cast<const char*>(this + 1)); }
  [[nodiscard]] Layout& layout() const { return *reinterpret_cast<Layout*>(image()); }
  [[nodiscard]] Bytes prefix() const { return {image() + sizeof(Layout), layout().prefix}; }
  [[nodiscard]] char* slots() const { return image() + sizeof(Layout) + layout().prefix; }
  [[nodiscard]] char* cell_area() const { return slots() + size_t{2} * layout().keys; }
  [[nodiscard]] uint16_t slot(size_t index) const { return load_fixed<uint16_t>(slots() + 2 * index); }
  [[nodiscard]] size_t cell_end(size_t index) const { return slot(index) & (kWrittenFlag - 1); }
  [[nodiscard]] size_t cell_start(size_t index) const { return index == 0 ? 0 : cell_end(index - 1); }
  [[nodiscard]] Bytes suffix(size_t index) const;
  [[nodiscard]] Ref* refs() const { return reinterpret_cast<Ref*>(image() + size_) - ref_count(); }
  [[nodiscard]] Cell leaf_cell(size_t index, size_t ref_index) const;
  [[nodiscard]] size_t keys_before(Bytes key, bool or_equal) const;

  // The hash in a pointer, which one to a page in memory may lack. Its first word is stored last, and is then
  // not 0.
  [[nodiscard]] std::atomic_ref<uint64_t> hash_mark(size_t index) const {
    return std::atomic_ref(*reinterpret_cast<uint64_t*>(refs()[index].hash.data()));
  }
  // The child, if it is in memory and the pointer lacks its hash. Few do, whereas the processor cannot
  // foresee which children are in memory.
  [[nodiscard]] const Page* child_to_ask(size_t index) const {
    if (hash_mark(index).load(std::memory_order_acquire) != 0) [[likely]]
      return nullptr;
    return Ref{.where = where(index)}.unsaved();
  }
  [[nodiscard]] bool hashed() const { return hashing_.load(std::memory_order_acquire) == Hashing::kDone; }
  // Several threads may.
  void set_hash(const Digest& digest) const;

  enum class Hashing : uint8_t { kNotYet, kStoring, kDone };
  mutable Digest hash_{};
  mutable std::atomic<uint32_t> holders_ = 1;
  uint16_t size_;
  mutable std::atomic<Hashing> hashing_ = Hashing::kNotYet;

 public:
  // The store's bookkeeping.
  mutable std::atomic<bool> recently_used = false;
  mutable std::atomic<uint64_t> saved_where = 0;  // as Ref::where, once a checkpoint has written the page
  uint64_t maker = 0;                             // the edit that made the page, which alone may change it
  // It differs from its predecessor in the last checkpoint to have begun only by its pointers into memory.
  bool only_repointed = false;

 private:
  bool pending_ = false;
  uint16_t offset_in_block_ = 0;  // of a small frame
};

static_assert(sizeof(Page) == 64 && sizeof(Ref) == 48);

inline Bytes Page::suffix(size_t index) const {
  const char* start = cell_area() + cell_start(index);
  if (!is_leaf()) return {start, cell_end(index) - cell_start(index)};
  return {start + sizeof(uint64_t), load_fixed<uint64_t>(start) >> kStampBits};
}

inline Key Page::key(size_t index) const {
  if (is_leaf()) return {prefix(), suffix(index)};
  return index == 0 ? Key{} : Key{prefix(), suffix(index - 1)};
}

inline Ref Page::ref(size_t index) const {
  // The store turns a pointer into a place while others read: it stores the hash first, then `where`.
  const Ref& stored = refs()[index];
  const uint64_t found = where(index);
  return {stored.birth, (found & Ref::kInMemory) != 0 ? Digest{} : stored.hash, found};
}

// Keeps a page in memory. A borrowed page is kept by the snapshot that it was reached from.
class PageHandle {
 public:
  PageHandle() = default;
  static PageHandle borrow(const Page* page) { return {page, false}; }
  static PageHandle adopt(const Page* page) { return {page, true}; }
  static PageHandle share(const Page* page) {
    hold(page);
    return adopt(page);
  }
  PageHandle(const PageHandle& other) : PageHandle(other.owned_ ? share(other.page_) : borrow(other.page_)) {}
  PageHandle(PageHandle&& other) noexcept
      : page_(std::exchange(other.page_, nullptr)), owned_(std::exchange(other.owned_, false)) {}
  PageHandle& operator=(PageHandle other) noexcept {
    std::swap(page_, other.page_);
    std::swap(owned_, other.owned_);
    return *this;
  }
  ~PageHandle() {
    if (owned_) release(page_);
  }

  static void hold(const Page* page) { page->holders_.fetch_add(1, std::memory_order_relaxed); }
  static void release(const Page* page);
  const Page& operator*() const { return *page_; }
  const Page* operator->() const { return page_; }
  [[nodiscard]] const Page* get() const { return page_; }
  explicit operator bool() const { return page_ != nullptr; }

 private:
  PageHandle(const Page* page, bool owned) : page_(page), owned_(owned) {}
  const Page* page_ = nullptr;
  bool owned_ = false;
};

// The bytes that a page of these cells, in ascending order, would use.
size_t encoded_size(unsigned level, std::span<const Cell> cells);

}  // namespace tidemark
