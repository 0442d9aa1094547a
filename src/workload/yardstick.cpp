#include "workload/yardstick.h"

#include <utility>

#include "base/error.h"

namespace tidemark::workload {

Yardstick::Yardstick() { ZSTD_CCtx_setParameter(stream_.get(), ZSTD_c_compressionLevel, 3); }

uint64_t Yardstick::take() {
  compress({}, ZSTD_e_flush);
  return std::exchange(bytes_, 0);
}

void Yardstick::compress(Bytes bytes, ZSTD_EndDirective directive) {
  ZSTD_inBuffer in{bytes.data(), bytes.size(), 0};
  for (bool more = true; more;) {
    ZSTD_outBuffer out{discarded_.data(), discarded_.size(), 0};
    const size_t unflushed = ZSTD_compressStream2(stream_.get(), &out, &in, directive);
    TIDEMARK_CHECK(ZSTD_isError(unflushed) == 0);
    bytes_ += out.pos;
    more = directive == ZSTD_e_continue ? in.pos < in.size : unflushed > 0;
  }
}

uint64_t yardstick_bytes(Workload& fresh, uint64_t first, uint64_t last) {
  Yardstick yardstick;
  Batch batch;
  for (uint64_t step = 0; step < last; ++step) {
    fresh.step(batch);
    if (step >= first) yardstick.add(batch);
  }
  return yardstick.take();
}

}  // namespace tidemark::workload
