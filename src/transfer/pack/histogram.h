// Codes numbers by their own distribution: a few bins fitted to them, and an even spread within each bin.
#pragma once

#include <span>

#include "transfer/pack/range_coder.h"

namespace tidemark {

// Arithmetic on these wraps, and they are ordered as signed numbers.
using Numbers = std::vector<uint64_t>;

// There are at most kMaxRangeTotal numbers. Their count is not written.
void put_by_histogram(RangeEncoder& out, std::span<const uint64_t> numbers);
Numbers read_by_histogram(RangeDecoder& in, size_t count);

}  // namespace tidemark
