// Checks a whole tree against its hashes and against the rules of docs/internals/format.md.
#pragma once

#include "io/spare_threads.h"
#include "store/damage.h"
#include "store/disk/page_file.h"

namespace tidemark {

struct TreeCensus {
  explicit TreeCensus(Geometry geometry) : stored(geometry), saved_and_in_memory(geometry) {}

  VerifyReport report;
  SegmentUse stored;
  SegmentUse saved_and_in_memory;
  uint64_t unsaved_pages = 0;
  bool complete = true;  // no damage hid any page
};

// With `writing`, a checkpoint is under way, and the pages that it has saved are not counted.
TreeCensus verify_tree(PageFile& file, const Snapshot& snapshot, bool writing, const SpareThreads& threads,
                       const std::function<void(uint64_t)>& progress);

}  // namespace tidemark
