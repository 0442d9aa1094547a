#pragma once

#include "replica/offline/compact.h"

namespace tidemark::group {

// As compact_directory(), and drops the entries that the member's store has applied. It keeps its seat, its
// promises and every later entry.
Compacted compact_member(Environment environment, const ReplicaOptions& options,
                         const Store::CompactionProgress& progress = {});

}  // namespace tidemark::group
