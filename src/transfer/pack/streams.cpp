#include "transfer/pack/streams.h"

#include <zstd.h>
#include <zstd_errors.h>

#include <memory>

namespace tidemark {
namespace {

constexpr size_t kSmallestBlock = 1024;  // below this, a block's tables cost more than they save
constexpr size_t kEstimateBytes = size_t{64} << 10;
constexpr int kWindowLog = 21;  // bounds the compressor's memory, whatever the size of a value
// From this level on, a text that fills the window would get 16 MiB of hashes. Each heads a tree, so fewer
// do.
constexpr int kLeastTreeLevel = 13;
constexpr int kTreeHashLog = 19;

size_t checked(size_t result) {
  if (ZSTD_getErrorCode(result) == ZSTD_error_memory_allocation) throw std::bad_alloc();
  TIDEMARK_CHECK(ZSTD_isError(result) == 0);
  return result;
}

}  // namespace

void PackedWriter::change_subject() {
  if (text_.size() >= (breaks_.empty() ? 0 : breaks_.back()) + kSmallestBlock)
    breaks_.push_back(text_.size());
}

void PackedWriter::end_block() {
  if (text_.size() > (breaks_.empty() ? 0 : breaks_.back())) breaks_.push_back(text_.size());
}

void PackedWriter::finish(std::string& out, int zstd_level) {
  put_sized(out, numbers.finish());

  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  if (!context) throw std::bad_alloc();
  checked(ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, zstd_level));
  checked(ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, kWindowLog));
  if (zstd_level >= kLeastTreeLevel && text_.size() > size_t{1} << kWindowLog)
    checked(ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, kTreeHashLog));
  checked(ZSTD_CCtx_setPledgedSrcSize(context.get(), text_.size()));
  const size_t start = out.size();
  out.resize(start + ZSTD_compressBound(text_.size()) + 8 * (breaks_.size() + 1));
  ZSTD_outBuffer output{out.data(), out.size(), start};
  ZSTD_inBuffer input{text_.data(), 0, 0};
  for (const size_t end : breaks_) {
    input.size = end;
    TIDEMARK_CHECK(checked(ZSTD_compressStream2(context.get(), &output, &input, ZSTD_e_flush)) == 0);
  }
  input.size = text_.size();
  TIDEMARK_CHECK(checked(ZSTD_compressStream2(context.get(), &output, &input, ZSTD_e_end)) == 0);
  out.resize(output.pos);
  // Shrinking makes a copy, which must not come on top of these.
  context.reset();
  std::string().swap(text_);
  out.shrink_to_fit();
}

PackedReader::PackedReader(ByteReader packed, size_t most_text) : numbers(packed.sized()) {
  const Bytes frame = packed.rest();
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > most_text) RangeDecoder::malformed();
  text_.resize(size + kCopySlack);
  const size_t unpacked = ZSTD_decompress(text_.data(), size, frame.data(), frame.size());
  if (ZSTD_getErrorCode(unpacked) == ZSTD_error_memory_allocation) throw std::bad_alloc();
  if (unpacked != size) RangeDecoder::malformed();
  rest_ = ByteReader(Bytes(text_).substr(0, size));
}

size_t estimate_compressed(Bytes bytes) {
  if (bytes.empty()) return 0;
  const size_t size = std::min(bytes.size(), kEstimateBytes);
  std::string out(ZSTD_compressBound(size), '\0');
  const char* middle = bytes.data() + (bytes.size() - size) / 2;
  return checked(ZSTD_compress(out.data(), out.size(), middle, size, 1)) * bytes.size() / size;
}

}  // namespace tidemark
