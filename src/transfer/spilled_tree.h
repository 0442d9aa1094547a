// A snapshot keeps in memory the pages that no checkpoint had saved when it was taken, and commits have that
// much less. A spilled tree is the same version with those pages in a file of its own.
#pragma once

#include <functional>

#include "io/disk.h"
#include "transfer/target_tree.h"

namespace tidemark {

struct SpilledTree {
  TargetTree tree;
  uint64_t file_bytes = 0;
};

// The size of the file that spill() would write.
uint64_t spill_bytes(const Snapshot& snapshot);

// Asked after each write, with the bytes so far.
using SyncsSpill = std::function<bool(uint64_t)>;

// Throws Error, with kNoSpace if the pages take over `most_bytes`. Like a snapshot, the tree must be released
// before its store.
SpilledTree spill(const Snapshot& snapshot, std::unique_ptr<File> file, uint64_t most_bytes,
                  const SyncsSpill& syncs = {});

}  // namespace tidemark
