// Tells a witness that was copied or put back from the one that the node wrote. A copy can have every byte
// and the time of the last write, but the system stamps it with the time of the copying.
//
// The witness is written all the time, so an empty file beside it, the seal, keeps a stamp still.
#pragma once

#include "io/disk.h"

namespace tidemark {

Path seal_of(const Path& witness);
// When the file was made or last touched in any way, or 0 if it is missing.
uint64_t stamp_of(Disk& disk, const Path& file);
// Returns its stamp, which is durable.
uint64_t make_seal(Disk& disk, const Path& witness);
// Whether something other than a write has been done to it last, as by a tool that restores a file's times.
bool was_backdated(Disk& disk, const Path& witness);

}  // namespace tidemark
