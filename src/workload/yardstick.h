// Commits' keys and values as one zstd -3 stream: the least that shipping a log can send.
#pragma once

#include <zstd.h>

#include "workload/workload.h"

namespace tidemark::workload {

class Yardstick {
 public:
  Yardstick();

  void add(const Batch& batch) { compress(batch.payload(), ZSTD_e_continue); }
  // The stream's bytes since the last call.
  uint64_t take();

 private:
  void compress(Bytes bytes, ZSTD_EndDirective directive);

  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> stream_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::string discarded_ = std::string(ZSTD_CStreamOutSize(), '\0');
  uint64_t bytes_ = 0;
};

// For steps [first, last) of a workload that has made none yet.
uint64_t yardstick_bytes(Workload& fresh, uint64_t first, uint64_t last);

}  // namespace tidemark::workload
