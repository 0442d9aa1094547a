// Rewrites a stopped node's directory, or a library's, so that none of its files keeps deleted text.
#pragma once

#include "replica/options.h"

namespace tidemark {

struct Compacted {
  Version version = 0;
  Digest root_hash{};
  uint64_t bytes_before = 0;  // that its store took of the disk
  uint64_t bytes_after = 0;
  bool lacks_witness = false;  // so its state directory may be another, which was left as it is
};

// For a role's own files. Each is given the store's label, and may throw to refuse.
struct CompactRole {
  // The last version that those files could bring the store to, or 0 if they do not follow on from it.
  std::function<Version(const Path& witness, const Label& label)> reach;
  // Once the store has that label durably.
  std::function<void(const Path& witness, const Label& label)> compact;
};

// Whatever it throws, nothing is lost and it can be run again. The witness says what it did before, so a node
// that would have doubted its data still does. `shown` is for a library, whose witness it cannot find.
Compacted compact_directory(Environment environment, const ReplicaOptions& options,
                            const Store::CompactionProgress& progress = {}, const CompactRole& role = {},
                            Version shown = 0);

}  // namespace tidemark
