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

bool SpareHeader::remove() {
  const bool was_there = disk_.exists(path_);
  const Path folder = path_.parent_path();
  for (const std::string& name : disk_.list(folder)) {
    const Path spare = folder / (name.ends_with(".new") ? Path(name).stem() : Path(name));
    const Path witness = folder / spare.stem();
    const bool orphan = spare.extension() == kEnding && witness.extension() == path_.stem().extension() &&
                        !disk_.exists(witness);
    if (spare == path_ || orphan) disk_.remove(folder / name);
  }
  disk_.sync_directory(folder);
  return was_there;
}

}  // namespace tidemark
