#include <zstd.h>

#include "transfer/instruction.h"

namespace tidemark {

std::string pack(Bytes raw, Effort /*effort*/) {
  std::string packed(1 + ZSTD_compressBound(raw.size()), '\0');
  packed[0] = kBodyFormat;
  const size_t size = ZSTD_compress(packed.data() + 1, packed.size() - 1, raw.data(), raw.size(), 3);
  TIDEMARK_CHECK(ZSTD_isError(size) == 0);
  packed.resize(1 + size);
  return packed;
}

std::string unpack(Bytes packed) {
  ByteReader reader(packed);
  if (const auto format = reader.fixed<uint8_t>(); format != kBodyFormat) {
    fail(Code::kInvalid, "a chunk has format {}, and this release reads format {}", format, kBodyFormat);
  }
  const Bytes frame = reader.rest();
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxChunkBytes) fail(Code::kCorrupt, "a chunk is malformed or too large");
  std::string raw(size, '\0');
  if (ZSTD_decompress(raw.data(), raw.size(), frame.data(), frame.size()) != size) {
    fail(Code::kCorrupt, "a chunk does not decompress");
  }
  return raw;
}

}  // namespace tidemark
