// How far the scrub has got, so that a node that often restarts still reaches its last keys. The note is
// never synced, and losing it costs only time.
#pragma once

#include "io/disk.h"

namespace tidemark {

constexpr const char* kScrubFile = "scrub";

// The key to go on from, or the empty key.
std::string read_scrub_note(Disk& disk, const Path& directory);
void write_scrub_note(Disk& disk, const Path& directory, Bytes key);

}  // namespace tidemark
