#pragma once

#include "transfer/holdings.h"
#include "transfer/instruction.h"

namespace tidemark {

// Asks the disk for the held pages that a chunk will copy from, so that their reads overlap.
// It leaves any fault in the chunk, or in those pages, for the rebuild to find.
void read_ahead(const ChunkParts& chunk, const RebuildState& state, Holdings& holdings);

}  // namespace tidemark
