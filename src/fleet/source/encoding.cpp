#include "fleet/source/encoding.h"

#include "fleet/frames.h"
#include "transfer/leaf_patches.h"

namespace tidemark {

std::optional<Sealed> try_slice(Replica& replica, const Sealed& whole, const SlicePtr& slice) try {
  return noting_damage(replica, [&] { return slice_of(whole, slice); });
} catch (const Error&) {
  return std::nullopt;
}

Chunk next_chunk(Encoder& encoder, Replica& replica, SpareThreads threads) {
  return noting_damage(replica, [&] { return encoder.next(threads); });
}

std::optional<std::vector<std::string>> pack_whole(Encoder& encoder, Replica& replica, WholeLimits limits,
                                                   MadePatches* patches, const std::atomic<bool>& ended) {
  std::vector<std::string> chunks;
  for (size_t bytes = 0; !encoder.done();) {
    Chunk chunk = next_chunk(encoder, replica);
    chunks.push_back(std::move(chunk.raw));
    if (patches != nullptr) {
      patches->packed.push_back(pack_leaf_patches(chunk.leaf_patches, chunks.back()));
      patches->changes.block += chunk.leaf_changes;
      patches->changes.spared_bytes += chunk.value_bytes - std::min(chunk.value_bytes, chunks.back().size());
    }
    bytes += chunks.back().size();
    const size_t limit = encoder.spared_bytes() > bytes ? limits.patched_bytes : limits.bytes;
    if (bytes > limit || chunks.size() > kMaxListItems || ended) return std::nullopt;
  }
  for (std::string& chunk : chunks) {
    if (ended) return std::nullopt;
    chunk = pack(chunk);
  }
  return chunks;
}

}  // namespace tidemark
