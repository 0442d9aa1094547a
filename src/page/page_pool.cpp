#include "page/page_pool.h"

#include <sys/mman.h>

#include <bit>
#include <mutex>
#include <new>
#include <vector>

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
  std::mutex mutex;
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

}  // namespace

Page* PagePool::take(uint32_t page_size) {
  const size_t frame_size = sizeof(Page) + page_size;
  if (!kPooled) return new (::operator new(frame_size, kAlignment)) Page(page_size);
  Pool& pool = pool_for(page_size);
  const std::lock_guard lock(pool.mutex);
  if (pool.free.empty()) pool.grow(frame_size);
  void* frame = pool.free.back();
  pool.free.pop_back();
  return new (frame) Page(page_size);
}

void PagePool::give_back(const Page* page) {
  void* frame = const_cast<Page*>(page);
  if (!kPooled) {
    ::operator delete(frame, kAlignment);
    return;
  }
  Pool& pool = pool_for(page->size_);
  const std::lock_guard lock(pool.mutex);
  pool.free.push_back(frame);
}

}  // namespace tidemark
