// Leaf patches in three columns: hashes, which do not compress, numbers, and the patches' new bytes.
#include "transfer/leaf_patches.h"
#include "transfer/pack/streams.h"

namespace tidemark {

std::string pack_leaf_patches(Bytes patches) {
  std::string hashes;
  std::string numbers;
  std::string fresh;
  for (LeafPatchReader reader(patches, kVersionLimit); !reader.done();) {
    const std::optional<LeafPatch> patch = reader.next();
    put_varint(numbers, patch ? patch->source + 1 : 0);
    if (!patch) continue;
    put_varint(numbers, kVersionLimit - patch->birth);
    put_fixed(hashes, patch->hash);
    for (ByteReader pieces(patch->bytes);;) {
      const Bytes bytes = pieces.sized();
      fresh.append(bytes);
      put_varint(numbers, 2 * bytes.size() + (pieces.done() ? 1 : 0));
      if (pieces.done()) break;
      put_varint(numbers, pieces.varint());
      put_varint(numbers, pieces.varint());
    }
  }
  std::string packed;
  put_sized(packed, hashes);
  PackedWriter out;
  out.put_sized_text(numbers);
  out.change_subject();
  out.put_sized_text(fresh);
  out.finish(packed, 1);
  return packed;
}

std::string unpack_leaf_patches(Bytes packed) {
  ByteReader reader(packed);
  ByteReader hashes(reader.sized());
  PackedReader in(reader, kMaxChunkBytes);
  ByteReader numbers(in.sized_text());
  ByteReader fresh(in.sized_text());
  LeafPatchWriter out(kVersionLimit);
  for (std::string bytes; !numbers.done(); bytes.clear()) {
    const uint64_t source = numbers.varint();
    if (source == 0) {
      out.add(std::nullopt);
      continue;
    }
    const Version birth = kVersionLimit - numbers.varint();
    for (uint64_t piece = 0; piece % 2 == 0;) {
      piece = numbers.varint();
      put_sized(bytes, fresh.take(piece / 2));
      for (int i = 0; i < 2 && piece % 2 == 0; ++i) put_varint(bytes, numbers.varint());
    }
    out.add(LeafPatch{source - 1, birth, hashes.fixed<Digest>(), bytes});
  }
  return out.take();
}

}  // namespace tidemark
