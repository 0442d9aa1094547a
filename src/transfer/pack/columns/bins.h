// Codes numbers by their own distribution: a few bins fitted to them, and an even spread within each bin.
#pragma once

#include <span>

#include "transfer/pack/columns/coder.h"

namespace tidemark::columns {

// Arithmetic on the numbers wraps, and they are ordered as signed ones. Their count is not written.
void put_binned(Writer& out, std::span<const uint64_t> numbers);
void read_binned(Reader& in, std::span<uint64_t> numbers);

// Within 0.005, for a positive number.
inline float rough_log2(float number) {
  const auto bits = std::bit_cast<uint32_t>(number);
  const float fraction = static_cast<float>(bits & 0x7fffff) / 0x800000;
  return static_cast<float>(static_cast<int>(bits >> 23) - 127) +
         fraction * (1.4208645F + fraction * (-0.5772507F + fraction * 0.1563862F));
}

}  // namespace tidemark::columns
