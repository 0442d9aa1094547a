#pragma once

#include <algorithm>
#include <atomic>
#include <string>

#include "io/environment.h"

namespace tidemark {

// SplitMix64: the same numbers for a seed with every compiler and library. Thread-safe.
class SeededRandom final : public Random {
 public:
  explicit SeededRandom(uint64_t seed) : state_(mix(seed)) {}

  uint64_t bits() { return mix(state_.fetch_add(0x9e3779b97f4a7c15, std::memory_order_relaxed)); }
  uint64_t below(uint64_t limit) { return bits() % limit; }
  // Both ends included.
  uint64_t between(uint64_t low, uint64_t high) { return low + below(high - low + 1); }
  // As between(), with each order of magnitude about as likely as another.
  uint64_t skewed(uint64_t low, uint64_t high) {
    const uint64_t value = between(0, high - low);
    return low + (value >> below(std::max<uint64_t>(1, std::bit_width(high - low))));
  }
  Duration between(Duration low, Duration high) {
    return low + Duration(between(0, static_cast<uint64_t>((high - low).count())));
  }
  bool chance(double probability) { return static_cast<double>(bits() >> 11) * 0x1p-53 < probability; }
  auto& pick(auto&& items) { return *std::next(std::begin(items), below(std::size(items))); }

  std::string bytes(size_t size) {
    std::string result(size, '\0');
    fill(result);
    return result;
  }
  void fill(std::span<char> bytes) override {
    for (size_t at = 0; at < bytes.size(); at += sizeof(uint64_t)) {
      const uint64_t value = bits();
      std::memcpy(bytes.data() + at, &value, std::min(sizeof value, bytes.size() - at));
    }
  }

 private:
  static uint64_t mix(uint64_t value) {
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  std::atomic<uint64_t> state_;
};

}  // namespace tidemark
