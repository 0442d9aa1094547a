#include "transfer/pack/stored_chunk.h"

namespace tidemark {

std::string pack_stored_chunk(ChunkParts parts, Effort effort) {
  std::string packed;
  put_header(packed, parts.header);
  parts.header.has_stored_leaves = false;
  const std::string others = pack(parts.join(), effort);
  packed.reserve(packed.size() + others.size() + parts.dictionaries.size() + parts.stored_leaves.size() + 16);
  for (const Bytes part : {Bytes(others), parts.dictionaries, parts.stored_leaves}) put_sized(packed, part);
  return packed;
}

std::string unpack_stored_chunk(const ChunkHeader& header, ByteReader rest) {
  const Bytes packed = rest.sized();
  if (const ChunkInfo inner = describe_chunk(packed); inner.patched != 0 || inner.has_stored_leaves)
    fail(Code::kCorrupt, "a chunk is packed within itself");
  const std::string others = unpack(packed);
  ChunkParts parts = ChunkParts::split(others);
  parts.header = header;
  parts.dictionaries = rest.sized();
  parts.stored_leaves = rest.sized();
  if (!rest.done()) fail(Code::kCorrupt, "a chunk has bytes past its end");
  std::string raw = parts.join();
  if (raw.size() > kMaxChunkBytes) fail(Code::kCorrupt, "a chunk is too large");
  return raw;
}

}  // namespace tidemark
