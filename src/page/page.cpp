#include "page/page.h"

#include <thread>

#include "base/prefetch.h"
#include "page/page_hasher.h"
#include "page/pending_leaf.h"
#include "page/small_frames.h"

namespace tidemark {

Version Page::stamp(size_t index) const {
  return load_fixed<uint64_t>(cell_area() + cell_start(index)) & (kVersionLimit - 1);
}

Cell Page::leaf_cell(size_t index, size_t ref_index) const {
  Cell cell{.key = {prefix(), suffix(index)}, .stamp = stamp(index)};
  const char* value = cell.key.tail.data() + cell.key.tail.size();
  if ((slot(index) & kWrittenFlag) != 0) {
    cell.written = load_fixed<Version>(value);
    value += sizeof(Version);
  }
  if ((slot(index) & kLargeFlag) == 0) {
    cell.value = {value, cell_area() + cell_end(index)};
  } else {
    cell.large_size = load_fixed<uint32_t>(value);
    cell.ref = ref(ref_index);
  }
  return cell;
}

Cell Page::cell(size_t index) const {
  if (!is_leaf()) return {.key = key(index), .ref = ref(index)};
  size_t ref_index = 0;
  if ((slot(index) & kLargeFlag) != 0) {
    for (size_t i = 0; i < index; ++i) ref_index += slot(i) / kLargeFlag;
  }
  return leaf_cell(index, ref_index);
}

void Page::append_cells(Cells& out) const {
  size_t ref_index = 0;
  for (size_t i = 0; i < count(); ++i) {
    out.push_back(is_leaf() ? leaf_cell(i, ref_index) : cell(i));
    ref_index += out.back().large() ? 1 : 0;
  }
}

size_t Page::keys_before(Bytes key, bool or_equal) const {
  const Bytes shared = prefix();
  size_t high = layout().keys;
  if (const int order = compare(key.substr(0, shared.size()), shared); order != 0)
    return order < 0 ? 0 : high;
  key.remove_prefix(shared.size());
  const int limit = or_equal ? 1 : 0;
  size_t low = 0;
  while (low < high) {
    const size_t middle = (low + high) / 2;
    if (compare(suffix(middle), key) < limit) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

void Page::prefetch_unsaved_children() const {
  prefetch_memory(refs(), ref_count() * sizeof(Ref));
  for (size_t i = 0; i < ref_count(); ++i) {
    if (const Page* child = Ref{.where = where(i)}.unsaved()) prefetch_memory(child, 2 * sizeof(Page));
  }
}

size_t Page::lower_bound(Bytes key) const { return keys_before(key, false); }
size_t Page::child_for(Bytes key) const { return keys_before(key, true); }

KeyRange Page::child_range(size_t index, const KeyRange& own) const {
  return {index == 0 ? own.low : key(index).str(), index + 1 == count() ? own.high : key(index + 1).str()};
}

Bytes Page::value_bytes() const { return {image() + sizeof(Layout), image() + layout().end}; }

const Digest& Page::hash() const {
  if (!hashed()) PageHasher::hash_with_all_below(*this);
  return hash_;
}

void Page::set_hash(const Digest& digest) const {
  using enum Hashing;
  if (auto expected = kNotYet; hashing_.compare_exchange_strong(expected, kStoring)) {
    hash_ = digest;
    hashing_.store(kDone, std::memory_order_release);
  }
  while (!hashed()) std::this_thread::yield();
}

Digest hash_of(const Ref& ref) {
  const Page* page = ref.unsaved();
  return page != nullptr ? page->hash() : ref.hash;
}

void PageHandle::release(const Page* page) {
  while (page != nullptr && page->holders_.fetch_sub(1, std::memory_order_acq_rel) == 1) {
    const Page* earlier = page->pending() ? PendingLeaf::of(*page).give_up_earlier() : nullptr;
    SmallFrames::give_back(std::exchange(page, earlier));
  }
}

}  // namespace tidemark
