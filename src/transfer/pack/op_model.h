// Codes instruction bytes by how often each has followed the same two.
#pragma once

#include "transfer/pack/range_coder.h"

namespace tidemark {

constexpr size_t kOpSymbols = 20;

// Each byte is below kOpSymbols.
void put_ops(RangeEncoder& out, Bytes ops);
std::string read_ops(RangeDecoder& in, size_t most);

}  // namespace tidemark
