// Runs an Encoder on behalf of a node, which must hear of any damage that it meets.
#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "fleet/source/patch_history.h"
#include "replica/sliced.h"
#include "transfer/encoder.h"

namespace tidemark {

auto noting_damage(Replica& replica, const auto& work) {
  try {
    return work();
  } catch (const LocalDamage& damage) {
    replica.suspect(damage.key());
    throw;
  }
}

// As slice_of(). Nothing if a page cannot be read.
std::optional<Sealed> try_slice(Replica& replica, const Sealed& whole, const SlicePtr& slice);

Chunk next_chunk(Encoder& encoder, Replica& replica, SpareThreads threads = {});

struct MadePatches {
  std::vector<std::string> packed;  // for each chunk
  StepChanges changes;
};

// Of raw bytes. The second holds for as long as patches spare a body more bytes than it has.
struct WholeLimits {
  size_t bytes = 0;
  size_t patched_bytes = bytes;
};

// The whole body, packed. Nothing if it is over its limit, or once `ended` is set.
std::optional<std::vector<std::string>> pack_whole(Encoder& encoder, Replica& replica, WholeLimits limits,
                                                   MadePatches* patches = nullptr,
                                                   const std::atomic<bool>& ended = false);

}  // namespace tidemark
