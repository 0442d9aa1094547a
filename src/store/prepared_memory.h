// How much memory a follower may touch in advance, for a delta that it will build in memory.
#pragma once

#include <algorithm>

#include "store/stats.h"

namespace tidemark {

inline uint64_t memory_to_prepare(const StoreStats& store, uint64_t cache_bytes) {
  // A full cache holds less than its size, since its tables take the rest. That part is not free.
  const uint64_t most = cache_bytes / 4 * 3;
  const uint64_t unused = most - std::min(most, store.cached_bytes + store.unsaved_bytes);
  return std::min({unused, cache_bytes / 2, store.room_for_unsaved_bytes, store.tree_bytes / 3});
}

}  // namespace tidemark
