#include "page/page_pool.h"

#include <pthread.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <new>

#include "base/per_thread.h"

namespace tidemark {
namespace {

constexpr std::align_val_t kAlignment{alignof(Page)};

Slabs& slabs_for(uint32_t page_size);

template <auto kAction>
void for_every_size() {
  for (uint32_t size = Geometry::kSmallestPage; size <= Geometry::kLargestPage; size *= 2)
    (slabs_for(size).*kAction)();
}

Slabs& slabs_for(uint32_t page_size) {
  // Never destroyed: pages may be released while the process exits.
  static const auto pools = [] {
    std::array<Slabs*, std::bit_width(Geometry::kLargestPage)> all{};
    for (uint32_t size = Geometry::kSmallestPage; size <= Geometry::kLargestPage; size *= 2) {
      all[std::countr_zero(size)] = new Slabs(sizeof(Page) + size);
    }
    pthread_atfork(for_every_size<&Slabs::lock>, for_every_size<&Slabs::unlock>,
                   for_every_size<&Slabs::unlock>);
    return all;
  }();
  return *pools[std::countr_zero(page_size)];
}

// A few frames of one size kept by one thread, so that it takes the pool's lock once for many pages.
class ThreadCache {
 public:
  ThreadCache() = default;
  ThreadCache(const ThreadCache&) = delete;
  ~ThreadCache() { put_back(count_); }

  void* take(uint32_t page_size) {
    page_size_ = page_size;
    if (count_ == 0) {
      slabs_for(page_size).take({frames_.data(), kBatch});
      count_ = kBatch;
    }
    if (count_ > 1) __builtin_prefetch(frames_[count_ - 2], 1);
    return frames_[--count_];
  }

  void give_back(void* frame, uint32_t page_size) {
    page_size_ = page_size;
    if (count_ == frames_.size()) put_back(kBatch);
    frames_[count_++] = frame;
  }

 private:
  static constexpr size_t kBatch = 16;

  void put_back(size_t frames) {
    if (frames == 0) return;
    count_ -= frames;
    slabs_for(page_size_).give_back({&frames_[count_], frames});
  }

  uint32_t page_size_ = 0;
  size_t count_ = 0;
  std::array<void*, 2 * kBatch> frames_{};
};

ThreadCache& thread_cache(uint32_t page_size) {
  return per_thread<std::array<ThreadCache, std::bit_width(Geometry::kLargestPage)>>()[std::countr_zero(
      page_size)];
}

}  // namespace

Page* PagePool::take(uint32_t page_size) {
  return new (kPooled ? thread_cache(page_size).take(page_size)
                      : ::operator new(sizeof(Page) + page_size, kAlignment)) Page(page_size);
}

void PagePool::give_back(const Page* page) {
  const uint32_t size = page->size_;
  page->~Page();
  if (kPooled) {
    thread_cache(size).give_back(const_cast<Page*>(page), size);
  } else {
    ::operator delete(const_cast<Page*>(page), kAlignment);
  }
}

Slabs::Surplus PagePool::surplus(uint32_t page_size) { return slabs_for(page_size).surplus(); }

// It passes by the thread's own frames, which would hand out next the very one that has just been left.
void PagePool::move_out(const Slabs::Surplus& surplus, PageHandle& page) {
  if (page->pending() || page->holders_.load(std::memory_order_acquire) != 1) return;
  Slabs& slabs = slabs_for(page->size_);
  void* frame = nullptr;
  slabs.take({&frame, 1});
  if (!surplus.holds(frame)) {
    Page* copy = new (frame) Page(page->size_);
    std::memcpy(copy->image(), page->image(), page->size_);
    if (page->hashed()) copy->set_hash(page->hash_);
    copy->recently_used = page->recently_used.load();
    copy->saved_where = page->saved_where.load();
    copy->maker = page->maker;
    copy->only_repointed = page->only_repointed;
    Page* const old = const_cast<Page*>(page.get());
    PageHandle::hold(old);
    page = PageHandle::adopt(copy);
    old->~Page();
    frame = old;
  }
  slabs.give_back({&frame, 1});
}

uint64_t PagePool::live_bytes() {
  uint64_t bytes = 0;
  for (uint32_t size = Geometry::kSmallestPage; size <= Geometry::kLargestPage; size *= 2) {
    bytes += slabs_for(size).taken() * size;
  }
  return bytes;
}

void PagePool::keep_ready(uint32_t page_size, uint64_t bytes) {
  if (kPooled) slabs_for(page_size).keep_ready(bytes / (sizeof(Page) + page_size));
}

void PagePool::trim(unsigned idle_trims) {
  for (uint32_t size = Geometry::kSmallestPage; size <= Geometry::kLargestPage; size *= 2) {
    slabs_for(size).trim(idle_trims);
  }
}

}  // namespace tidemark
