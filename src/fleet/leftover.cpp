#include "fleet/leftover.h"

#include "base/hash.h"
#include "transfer/chunk.h"

namespace tidemark {
namespace {

constexpr size_t kTailBytes = 32;
constexpr size_t kBlockBytes = size_t{16} << 10;

// No CRC, which stays the same when a record that ends with its own CRC is rewritten.
uint32_t checksum_before(Bytes bytes, size_t end) {
  const Digest digest = sha256({bytes.substr(end - kBlockBytes, kBlockBytes)});
  return uint32_t{digest[0]} | uint32_t{digest[1]} << 8 | uint32_t{digest[2]} << 16 |
         uint32_t{digest[3]} << 24;
}

}  // namespace

LeftoverPrint LeftoverPrint::of(Bytes leftover) {
  LeftoverPrint print{leftover.size(), std::string(leftover.substr(leftover.size() - kTailBytes)), {}};
  for (size_t end = leftover.size(); end >= kBlockBytes; end -= kBlockBytes)
    put_fixed(print.checksums, checksum_before(leftover, end));
  return print;
}

bool LeftoverPrint::well_formed() const {
  return size <= kMaxChunkBytes && tail.size() == kTailBytes &&
         checksums.size() == size / kBlockBytes * sizeof(uint32_t);
}

std::optional<LeftoverPrint::Run> LeftoverPrint::find_in(Bytes chunk) const {
  // Packed bytes hardly repeat, so the first place will do.
  const size_t found = chunk.find(tail);
  if (found == Bytes::npos || found + tail.size() == chunk.size()) return std::nullopt;
  const size_t end = found + tail.size();
  size_t begin = end;
  for (ByteReader theirs(checksums);
       begin >= kBlockBytes && !theirs.done() && theirs.fixed<uint32_t>() == checksum_before(chunk, begin);)
    begin -= kBlockBytes;
  return begin < end ? std::optional(Run{begin, end}) : std::nullopt;
}

}  // namespace tidemark
