#pragma once

#include "io/disk.h"

namespace tidemark {

class FileGuard;

// The machine's own file system.
Disk& posix_disk();

// As File::tally().
uint64_t tally_of(int descriptor);
// The same, for a running node. The guard must outlive it.
std::unique_ptr<Disk> make_guarded_disk(FileGuard& guard);

}  // namespace tidemark
