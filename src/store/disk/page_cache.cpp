#include "store/disk/page_cache.h"

#include <algorithm>

#include "base/prefetch.h"
#include "page/page_pool.h"

namespace tidemark {
namespace {

// Two offers of a page are one visit, unless about this many other pages were refused between them.
constexpr size_t kVisitPages = 256;
// Or unless there are more offers than a leaf has keys.
constexpr uint16_t kVisitOffers = 512;
// An interior page is needed for many leaves, and is dearer to read, so the hand looks at it less often.
constexpr size_t kLapsForInterior = 8;
// So little fills in a moment, prepared or not.
constexpr size_t kUnpreparedBytes = size_t{64} << 20;
constexpr size_t kCacheGrowthBytes = size_t{8} << 20;

}  // namespace

PageCache::PageCache(size_t capacity_pages)
    : capacity_(capacity_pages), shards_(std::clamp<size_t>(capacity_pages / 512, 1, 128)) {
  reserve(0);
}

void PageCache::grow_on(Executor* spare_threads, uint32_t page_size) {
  if (spare_threads == nullptr) return;
  prepared_ = kUnpreparedBytes / page_size;
  grower_.emplace(spare_threads, [this, page_size] {
    if (size_ < prepared_) return;
    PagePool::keep_ready(page_size, kCacheGrowthBytes);
    // The rest is for the pages that changes make meanwhile.
    prepared_ = size_ + kCacheGrowthBytes / page_size / 2;
  });
}

bool PageCache::prefetch(Place place) {
  Shard& shard = shard_of(place);
  const std::lock_guard lock(shard.mutex);
  const auto* found = shard.index.find(place);
  if (found == nullptr) return false;
  prefetch_memory(found->value.page, 2 * sizeof(Page));
  __builtin_prefetch(&shard.slots[found->value.slot]);
  return true;
}

PageHandle PageCache::find(Place place) {
  Shard& shard = shard_of(place);
  const std::lock_guard lock(shard.mutex);
  const auto* found = shard.index.find(place);
  if (found == nullptr) return {};
  found->value.page->prefetch_start();
  return PageHandle::share(found->value.page);
}

void PageCache::insert(Place place, PageHandle page, bool passing) {
  Shard& shard = shard_of(place);
  const std::lock_guard lock(shard.mutex);
  add(shard, place, std::move(page), passing);
}

void PageCache::offer(Place place, const PageHandle& page) {
  Shard& shard = shard_of(place);
  std::unique_lock lock(shard.mutex);
  const bool has_room = shard.index.size() < shard_limit_;
  if (has_room && grower_ && size_ >= prepared_) {
    lock.unlock();
    grower_->request();
  } else if (has_room || wanted_again(shard, place)) {
    add(shard, place, page, false);
  }
}

bool PageCache::wanted_again(Shard& shard, Place place) {
  shard.refusals.resize(capacity_ / shards_.size() / 4 + 1);
  Refusal& last = shard.refusals[spread(place) % shard.refusals.size()];
  const auto since = static_cast<uint16_t>(shard.refused - last.number);
  if (last.place != spread(place)) {
    ++shard.refused;
    // A recent refusal stays, or two hot pages that share its slot would keep each other out for good.
    if (last.place == 0 || since >= std::min<size_t>(shard.refusals.size(), INT16_MAX)) {
      last = {.place = spread(place), .number = shard.refused};
    }
    return false;
  }
  const bool same_visit = since <= std::min(kVisitPages / shards_.size(), shard.refusals.size() / 4);
  if (same_visit && ++last.repeats < kVisitOffers) return false;
  last = {};
  return true;
}

void PageCache::add(Shard& shard, Place place, PageHandle page, bool passing) {
  if (shard.index.find(place) != nullptr) return;
  shrink(shard, shard_limit_ - 1);
  const bool interior = !passing && page->is_interior();
  if (shard.empty_slots.empty()) {
    shard.empty_slots.push_back(static_cast<uint32_t>(shard.slots.size()));
    shard.slots.emplace_back();
  }
  const uint32_t slot = shard.empty_slots.back();
  shard.index.insert(place, {page.get(), slot});
  shard.empty_slots.pop_back();
  shard.slots[slot] = {place, std::move(page), interior};
  ++size_;
}

void PageCache::erase(Place place) {
  Shard& shard = shard_of(place);
  const std::lock_guard lock(shard.mutex);
  if (const auto* found = shard.index.find(place)) remove(shard, *found);
}

void PageCache::move_leaf(Place from, Place to) {
  PageHandle leaf;
  {
    Shard& shard = shard_of(from);
    const std::lock_guard lock(shard.mutex);
    const auto* found = shard.index.find(from);
    if (found == nullptr) return;
    expect(to);
    leaf = std::move(shard.slots[found->value.slot].page);
    remove(shard, *found);
  }
  insert(to, std::move(leaf), true);
}

void PageCache::reserve(size_t pages) {
  // Some room always stays, so that the upper levels are not read again for every key.
  const size_t available = std::max(capacity_ - std::min(pages, capacity_), capacity_ / 32);
  const size_t limit = std::max<size_t>(available / shards_.size(), 1);
  if (shard_limit_.exchange(limit) <= limit || size_ <= limit * shards_.size() + capacity_ / 256) return;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    shrink(shard, limit);
  }
}

void PageCache::compact(uint32_t page_size) {
  const Slabs::Surplus surplus = PagePool::surplus(page_size);
  if (surplus.empty()) return;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    for (Slot& slot : shard.slots) {
      if (!slot.page || !surplus.holds(slot.page.get())) continue;
      PagePool::move_out(surplus, slot.page);
      shard.index.find(slot.place)->value.page = slot.page.get();
    }
  }
}

void PageCache::shrink_index() {
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    std::erase_if(shard.slots, [](const Slot& slot) { return !slot.page; });
    shard.slots.shrink_to_fit();
    shard.empty_slots = std::vector<uint32_t>();
    shard.index.fit(shard.slots.size());
    for (uint32_t index = 0; const Slot& slot : shard.slots)
      shard.index.find(slot.place)->value.slot = index++;
  }
}

void PageCache::remove(Shard& shard, const PlaceMap<Entry>::Entry& entry) {
  shard.empty_slots.push_back(entry.value.slot);
  shard.slots[entry.value.slot].page = {};
  shard.index.erase(entry);
  --size_;
}

void PageCache::shrink(Shard& shard, size_t pages) {
  while (shard.index.size() > pages) {
    if (++shard.hand >= shard.slots.size()) {
      shard.hand = 0;
      ++shard.laps;
    }
    const auto& [place, page, interior] = shard.slots[shard.hand];
    if (!page || (interior && (shard.laps + shard.hand) % kLapsForInterior != 0)) continue;
    shard.index.expect(place);
    if (!page->recently_used.exchange(false, std::memory_order_relaxed)) {
      remove(shard, *shard.index.find(place));
      evictions_.fetch_add(1, std::memory_order_relaxed);
    }
  }
}

}  // namespace tidemark
