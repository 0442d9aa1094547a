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

void PackedWriter::put_long_text(Bytes bytes) {
  const bool framed = frames_ == Frames::kSeveral && bytes.size() >= kFramedText;
  std::vector<size_t>& ends = framed ? frame_ends_ : breaks_;
  if (text_.size() > (ends.empty() ? 0 : ends.back())) ends.push_back(text_.size());
  text_.append(bytes);
  if (framed) ends.push_back(text_.size());
}

void PackedWriter::finish(std::string& out, int zstd_level) {
  put_sized(out, numbers.finish());

  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  if (!context) throw std::bad_alloc();
  checked(ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, zstd_level));
  checked(ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, kWindowLog));
  const size_t start = out.size();
  out.resize(start + ZSTD_compressBound(text_.size()) + 8 * (breaks_.size() + 1) + 32 * frame_ends_.size());
  ZSTD_outBuffer output{out.data(), out.size(), start};
  ZSTD_inBuffer input{text_.data(), 0, 0};
  const auto compress_to = [&](size_t end, ZSTD_EndDirective directive) {
    input.size = end;
    TIDEMARK_CHECK(checked(ZSTD_compressStream2(context.get(), &output, &input, directive)) == 0);
  };
  frame_ends_.push_back(text_.size());
  for (auto next_break = breaks_.begin(); const size_t end : frame_ends_) {
    const size_t frame_start = input.pos;
    const bool fewer_hashes = zstd_level >= kLeastTreeLevel && end - frame_start > size_t{1} << kWindowLog;
    checked(ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, fewer_hashes ? kTreeHashLog : 0));
    checked(ZSTD_CCtx_setPledgedSrcSize(context.get(), end - frame_start));
    for (; next_break != breaks_.end() && *next_break < end; ++next_break) {
      if (*next_break > frame_start) compress_to(*next_break, ZSTD_e_flush);
    }
    compress_to(end, ZSTD_e_end);
  }
  out.resize(output.pos);
  // Shrinking makes a copy, which must not come on top of these.
  context.reset();
  std::string().swap(text_);
  out.shrink_to_fit();
}

PackedReader::PackedReader(ByteReader packed, size_t most_text) : numbers(packed.sized()) {
  const Bytes frames = packed.rest();
  size_t size = 0;
  do {
    // zstd's codes of errors are huge sizes.
    const Bytes frame = packed.take(ZSTD_findFrameCompressedSize(packed.rest().data(), packed.rest().size()));
    const auto more = ZSTD_getFrameContentSize(frame.data(), frame.size());
    if (more > most_text - size) RangeDecoder::malformed();
    size += more;
  } while (!packed.done());
  text_.resize(size + kCopySlack);
  const size_t unpacked = ZSTD_decompress(text_.data(), size, frames.data(), frames.size());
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
