#include "replica/primary/spare_header.h"

#include <spdlog/spdlog.h>

#include "store/disk/manifest.h"

namespace tidemark {

void SpareHeader::put_back_if_needed() {
  if (!mend_manifest(disk_, directory_, path_)) return;
  spdlog::error("both headers in {} were damaged, and have been replaced from {}; check the disk",
                directory_.string(), path_.string());
}

void SpareHeader::keep_up(uint64_t checkpoints) {
  if (copied_ == checkpoints) return;
  // After a failure it waits for the next checkpoint, since a full disk would fill the log with warnings.
  copied_ = checkpoints;
  try {
    copy_manifest(disk_, directory_, path_);
  } catch (const Error& error) {
    spdlog::warn("cannot keep a spare header: {}", error.what());
  }
}

}  // namespace tidemark
