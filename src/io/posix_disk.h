#pragma once

#include "io/disk.h"

struct statvfs;

namespace tidemark {

class FileGuard;

// The machine's own file system.
Disk& posix_disk();

// As Disk::free_bytes(). Nothing for figures that no disk with a database on it can have.
std::optional<uint64_t> free_bytes_by(const struct statvfs& figures);

// The same, for a running node. The guard must outlive it.
std::unique_ptr<Disk> make_guarded_disk(FileGuard& guard);

}  // namespace tidemark
