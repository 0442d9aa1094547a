// The sizes that follow from a database's page size. They are part of the tree format.
#pragma once

#include <algorithm>
#include <bit>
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
  static constexpr uint32_t kLargestPage = 16384;

  uint32_t page_size = 4096;

  [[nodiscard]] bool valid() const {
    return std::has_single_bit(page_size) && page_size >= kSmallestPage && page_size <= kLargestPage;
  }
  [[nodiscard]] size_t max_key() const {
    return std::min<size_t>(kMaxKeyBytes, page_size / 4 - (page_size < 4096 ? 64 : 0));
  }
  // Whether the value goes into pages of its own.
  [[nodiscard]] bool is_large(size_t key_size, size_t value_size) const {
    return key_size + value_size > page_size / 2 - 20;
  }
};

}  // namespace tidemark
