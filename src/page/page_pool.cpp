#include "page/page_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <condition_variable>
#include <mutex>
#include <new>
#include <utility>
#include <vector>

#include "base/brief_mutex.h"

namespace tidemark {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr bool kPooled = false;  // so that a page used after it was freed is caught
#else
constexpr bool kPooled = true;
#endif

constexpr size_t kHugePage = size_t{2} << 20;
constexpr std::align_val_t kAlignment{alignof(Page)};

uintptr_t slab_number(const void* frame) { return reinterpret_cast<uintptr_t>(frame) / kHugePage; }

struct Pool {
  BriefMutex mutex;
  std::vector<void*> free;     // taken from the back
  size_t least_free = 0;       // since the last trim
  std::vector<void*> trimmed;  // slabs that have addresses but no memory
  size_t slabs = 0;
  bool trimming = false;
  std::condition_variable trim_ended;

  void grow(size_t frame_size) {
    if (trimmed.empty()) {
      trimmed.push_back(::operator new(kHugePage, std::align_val_t{kHugePage}));
      // A descent misses the TLB at every level without huge pages. A small node does not pay for them.
      if (++slabs > 4) madvise(trimmed.back(), kHugePage, MADV_HUGEPAGE);
    }
    auto* slab = static_cast<char*>(trimmed.back());
    trimmed.pop_back();
    for (size_t i = kHugePage / frame_size; i-- > 0;) free.push_back(slab + i * frame_size);
  }

  void trim(size_t frame_size) {
    const size_t per_slab = kHugePage / frame_size;
    std::unique_lock<std::mutex> lock(mutex);
    const size_t idle_slabs = std::exchange(least_free, free.size()) / per_slab;
    if (idle_slabs == 0) return;
    // Half a slab stays, for the threads that take pages meanwhile.
    std::vector<void*> frames(free.data(), &free[free.size() - per_slab / 2]);
    free.erase(free.begin(), free.begin() + std::ssize(frames));
    trimming = true;
    lock.unlock();

    // In order, the same slabs are always the last to be drawn on, so they empty as their pages are freed.
    std::ranges::sort(frames);
    std::vector<void*> kept;
    std::vector<void*> emptied;
    for (size_t i = 0; i < frames.size();) {
      const size_t last = i + per_slab - 1;
      const bool whole = last < frames.size() && slab_number(frames[i]) == slab_number(frames[last]);
      if (whole && emptied.size() < idle_slabs) {
        madvise(emptied.emplace_back(frames[i]), kHugePage, MADV_DONTNEED);
        i += per_slab;
      } else {
        kept.push_back(frames[i++]);
      }
    }

    lock.lock();
    free.insert(free.end(), kept.begin(), kept.end());
    trimmed.insert(trimmed.end(), emptied.begin(), emptied.end());
    least_free = free.size();
    trimming = false;
    trim_ended.notify_all();
  }
};

Pool& pool_for(uint32_t page_size) {
  // Never destroyed: pages may be released while the process exits.
  static auto* const pools = new std::array<Pool, std::bit_width(Geometry::kLargestPage)>;
  return (*pools)[std::countr_zero(page_size)];
}

// A few frames at one thread's hand, so that it takes the pool's lock once for many pages.
class Hand {
 public:
  Hand() = default;
  Hand(const Hand&) = delete;
  ~Hand() { put_back(count_); }

  void* take(uint32_t page_size) {
    switch_to(page_size);
    if (count_ == 0) {
      Pool& pool = pool_for(page_size);
      std::unique_lock<std::mutex> lock(pool.mutex);
      // To grow while a trim holds the free frames could add a slab at every trim.
      pool.trim_ended.wait(lock, [&] { return pool.free.size() >= kBatch || !pool.trimming; });
      if (pool.free.size() < kBatch) pool.grow(sizeof(Page) + page_size);
      std::copy(pool.free.end() - kBatch, pool.free.end(), frames_.begin());
      pool.free.resize(pool.free.size() - kBatch);
      pool.least_free = std::min(pool.least_free, pool.free.size());
      count_ = kBatch;
    }
    if (count_ > 1) __builtin_prefetch(frames_[count_ - 2], 1);
    return frames_[--count_];
  }

  void give_back(void* frame, uint32_t page_size) {
    switch_to(page_size);
    if (count_ == frames_.size()) put_back(kBatch);
    frames_[count_++] = frame;
  }

 private:
  static constexpr size_t kBatch = 16;

  void switch_to(uint32_t page_size) {
    if (page_size == page_size_) return;
    put_back(count_);
    page_size_ = page_size;
  }
  void put_back(size_t frames) {
    if (frames == 0) return;
    Pool& pool = pool_for(page_size_);
    const std::lock_guard lock(pool.mutex);
    count_ -= frames;
    pool.free.insert(pool.free.end(), &frames_[count_], frames_.data() + count_ + frames);
  }

  uint32_t page_size_ = 0;
  size_t count_ = 0;
  std::array<void*, 2 * kBatch> frames_{};
};

thread_local Hand hand;

}  // namespace

Page* PagePool::take(uint32_t page_size) {
  return new (kPooled ? hand.take(page_size) : ::operator new(sizeof(Page) + page_size, kAlignment))
      Page(page_size);
}

void PagePool::give_back(const Page* page) {
  if (kPooled) {
    hand.give_back(const_cast<Page*>(page), page->size_);
  } else {
    ::operator delete(const_cast<Page*>(page), kAlignment);
  }
}

void PagePool::trim() {
  for (uint32_t size = Geometry::kSmallestPage; size <= Geometry::kLargestPage; size *= 2) {
    pool_for(size).trim(sizeof(Page) + size);
  }
}

}  // namespace tidemark
