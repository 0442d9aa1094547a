#pragma once

#include <cmath>
#include <cstdint>
#include <string_view>

namespace tidemark::workload {

// SplitMix64: the same numbers with every compiler and standard library.
struct SplitMix {
  uint64_t state;

  uint64_t next() {
    uint64_t mixed = state += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    return mixed ^ (mixed >> 31);
  }
  uint64_t below(uint64_t count) { return next() % count; }
  bool chance(uint64_t percent) { return below(100) < percent; }
  // A number of up to `bits` bits, Zipf 1.
  uint64_t rank(uint64_t bits) {
    const uint64_t low = uint64_t{1} << below(bits);
    return low - 1 + below(low);
  }
  double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  // One of `count` items, Zipf 0.99, with the busy ones scattered over the range.
  uint64_t skewed(uint64_t count) {
    const double rank = std::pow((std::pow(static_cast<double>(count), 0.01) - 1) * unit() + 1, 100);
    return static_cast<uint64_t>(rank) * 2654435761 % count;
  }
  template <class Array>
  std::string_view pick(const Array& items) {
    return items[below(items.size())];
  }
};

// The numbers that describe one record, whenever they are asked for.
inline SplitMix facts_of(uint64_t seed, uint64_t id, uint64_t topic) {
  return {SplitMix{seed ^ (id * 4 + topic) << 20}.next()};
}

}  // namespace tidemark::workload
