#include "cli/node/free_memory.h"

#include <malloc.h>

#include "page/page_pool.h"

namespace tidemark::cli {
namespace {

constexpr int kLeastMappedBytes = 2 << 20;
constexpr int kLeastMappedBytesIfTight = 128 << 10;

}  // namespace

void set_up_heap() {
  // Each thread's arena keeps this much free at its top, for good, and in time every arena sees a peak. Left
  // alone, glibc would raise both to tens of MB after the first large value.
  mallopt(M_MMAP_THRESHOLD, kLeastMappedBytes);
  mallopt(M_TRIM_THRESHOLD, 512 << 10);
  // Each burst of threads would add arenas, up to eight for each core, and each keeps memory that no trim
  // returns. Fewer than this slowed commits.
  mallopt(M_ARENA_MAX, 16);
}

void return_free_memory(bool due, bool tight) {
  if (!due && !tight) return;
  mallopt(M_MMAP_THRESHOLD, tight ? kLeastMappedBytesIfTight : kLeastMappedBytes);
  PagePool::trim(tight ? 1 : Slabs::kIdleTrims);
  malloc_trim(0);
}

}  // namespace tidemark::cli
