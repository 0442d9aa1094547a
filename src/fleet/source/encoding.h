// Runs an Encoder on behalf of a node, which must hear of any damage that it meets.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "replica/replica.h"
#include "transfer/encoder.h"

namespace tidemark {

Chunk next_chunk(Encoder& encoder, Replica& replica, SpareThreads threads = {});

// The whole body, packed. Nothing if it is over `max_raw_bytes`.
std::optional<std::vector<std::string>> pack_whole(Encoder& encoder, Replica& replica, size_t max_raw_bytes);

}  // namespace tidemark
