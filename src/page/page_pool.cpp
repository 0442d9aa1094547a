#include "page/page_pool.h"

#include <sys/mman.h>

#include <bit>
#include <mutex>
#include <new>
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

struct Pool {
  BriefMutex mutex;
  std::vector<void*> free;
  size_t slabs = 0;

  void grow(size_t frame_size) {
    auto* slab = static_cast<char*>(::operator new(kHugePage, std::align_val_t{kHugePage}));
    // A descent misses the TLB at every level without huge pages. A small node does not pay for them.
    if (++slabs > 4) madvise(slab, kHugePage, MADV_HUGEPAGE);
    for (size_t i = kHugePage / frame_size; i-- > 0;) free.push_back(slab + i * frame_size);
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
      const std::lock_guard lock(pool.mutex);
      if (pool.free.size() < kBatch) pool.grow(sizeof(Page) + page_size);
      std::copy(pool.free.end() - kBatch, pool.free.end(), frames_.begin());
      pool.free.resize(pool.free.size() - kBatch);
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

}  // namespace tidemark
