// How much memory a node's old versions may keep, before its transfers are ended.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tidemark {

constexpr uint64_t held_memory_budget(uint64_t cache_bytes) {
  return std::max(uint64_t{64} << 20, cache_bytes);
}

}  // namespace tidemark
