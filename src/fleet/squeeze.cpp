#include "fleet/squeeze.h"

#include <zstd.h>

#include "base/error.h"

namespace tidemark {
namespace {

constexpr size_t kLeastBytes = 1024;
// Three of the longest positions fit. A peer's few bytes can cost no more memory than this.
constexpr size_t kMostBytes = size_t{2} << 20;

}  // namespace

std::optional<std::string> squeeze(Bytes frame) {
  if (frame.size() < kLeastBytes || frame.size() > kMostBytes) return std::nullopt;
  std::string squeezed(frame.size() * 7 / 8, '\0');
  const size_t size =
      ZSTD_compress(squeezed.data(), squeezed.size(), frame.data(), frame.size(), ZSTD_CLEVEL_DEFAULT);
  if (ZSTD_isError(size) != 0) return std::nullopt;
  squeezed.resize(size);
  return squeezed;
}

std::string unsqueeze(Bytes squeezed) {
  // An unknown size, or an error, is larger too.
  const uint64_t size = ZSTD_getFrameContentSize(squeezed.data(), squeezed.size());
  if (size > kMostBytes) fail(Code::kCorrupt, "a compressed fleet frame is malformed or too long");
  std::string frame(size, '\0');
  if (ZSTD_decompress(frame.data(), frame.size(), squeezed.data(), squeezed.size()) != size)
    fail(Code::kCorrupt, "a compressed fleet frame is malformed");
  return frame;
}

}  // namespace tidemark
