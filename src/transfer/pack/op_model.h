// Codes instruction bytes by how often each has followed the same two.
#pragma once

#include "transfer/pack/range_coder.h"

namespace tidemark {

// Each byte is below 16.
void put_ops(RangeEncoder& out, Bytes ops);
std::string read_ops(RangeDecoder& in, size_t most);

}  // namespace tidemark
