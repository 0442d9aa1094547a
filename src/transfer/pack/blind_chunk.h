// Packs a chunk that has patched leaves: their hashes, their patches in columns, and the rest as any chunk.
#pragma once

#include "transfer/instruction.h"

namespace tidemark {

std::string pack_blind_chunk(const ChunkParts& parts, Effort effort);
// `rest` follows the header. Throws as unpack does.
std::string unpack_blind_chunk(const ChunkHeader& header, ByteReader rest);

}  // namespace tidemark
