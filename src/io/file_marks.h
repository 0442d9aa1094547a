// What tells a file from a copy of it, for the real disk. "This system has no such thing" is an answer, and
// any other failure throws kIo.
#pragma once

#include <optional>

#include "io/disk.h"

namespace tidemark {

// As in File. The path is for messages.
std::optional<FileTally> tally_of(int descriptor, const Path& path);
// Returns whether it could, and leaves the sync to the caller.
bool raise_tally(int descriptor, const Path& path, const FileTally& tally);

// As in Disk.
uint64_t identity_of(const Path& path);
// Whether it is on FUSE, where a file gets another once it has left the cache. False if that is unknown.
bool identity_can_lapse(const Path& path);

}  // namespace tidemark
