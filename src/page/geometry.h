// The sizes that follow from a database's page size. They are part of the tree format.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace tidemark {

// Raised whenever the same commits would give other hashed bytes.
constexpr uint32_t kTreeFormat = 1;

constexpr size_t kMaxKeyBytes = 1024;
constexpr size_t kMaxValueBytes = size_t{16} << 20;
constexpr unsigned kMaxLevel = 40;

struct Geometry {
  static constexpr uint32_t kSmallestPage = 512;
  static constexpr uint32_t kLargestPage = 32768;

  uint32_t page_size = 4096;  // a power of two

  [[nodiscard]] size_t max_key() const {
    return std::min<size_t>(kMaxKeyBytes, page_size / 4 - 64 * (page_size < 4096));
  }
  // Whether the value goes into pages of its own. Any two cells fit one leaf.
  [[nodiscard]] bool is_large(size_t key_size, size_t value_size) const {
    return key_size + value_size > page_size / 2 - 20;
  }
};

}  // namespace tidemark
