// A chunk that has stored leaves. Those are compressed already, so only the rest of it is packed.
#pragma once

#include "transfer/instruction.h"

namespace tidemark {

std::string pack_stored_chunk(ChunkParts parts, Effort effort);
// `rest` follows the header. Throws Error(kCorrupt).
std::string unpack_stored_chunk(const ChunkHeader& header, ByteReader rest);

}  // namespace tidemark
