// A library's directory has no lineage, and each path has its own witness. So a directory notes the version
// at which it left each path: whatever it has beyond that was committed elsewhere.
#pragma once

#include "io/disk.h"
#include "page/ref.h"

namespace tidemark {

// How much of a directory at that version can have been committed at its present path.
Version made_here(Disk& disk, const Path& directory, Version version);
// If it was last used at another path. On a full disk it goes without, which can only raise a false alarm.
void note_departure(Disk& disk, const Path& directory, Version version);

}  // namespace tidemark
