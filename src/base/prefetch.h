#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace tidemark {

// Asks the processor for these bytes, and does not wait. Misses of its cache then overlap.
inline void prefetch_memory(const void* start, size_t bytes) {
  const char* const first = static_cast<const char*>(start);
  for (size_t offset = 0; offset < bytes; offset += 64) __builtin_prefetch(first + offset);
  if (bytes > 0) __builtin_prefetch(first + bytes - 1);
}

// Calls `each` with one run of the items after another, so that it can ask for a run's memory first.
template <class T>
void in_runs(std::span<T> items, size_t length, const auto& each) {
  for (size_t first = 0; first < items.size(); first += length)
    each(items.subspan(first, std::min(length, items.size() - first)));
}

}  // namespace tidemark
