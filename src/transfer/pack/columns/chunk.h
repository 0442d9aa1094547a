// A packed chunk in the form of Packing::kColumns, after its header.
#pragma once

#include <optional>

#include "transfer/instruction.h"

namespace tidemark::columns {

// Nothing for a chunk with more fields than this form holds.
std::optional<std::string> pack_chunk(const ChunkParts& parts, Effort effort);
// Throws as unpack does.
std::string unpack_chunk(const ChunkHeader& header, ByteReader rest);

}  // namespace tidemark::columns
