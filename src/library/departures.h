// A library's directory has no lineage, and each path on each machine has its own witness. So a directory
// notes the version at which it left each witness: whatever it has beyond that was committed elsewhere.
#pragma once

#include "io/disk.h"
#include "page/ref.h"

namespace tidemark {

// How much of a directory at that version can have been committed under the witness with that id.
Version made_here(Disk& disk, const Path& directory, uint64_t witness, Version version);
// A loss is accepted for every witness of this path, since an operator's state directory is seldom the
// program's. On a full disk it goes without, which can raise a false alarm.
void note_arrival(Disk& disk, const Path& directory, uint64_t witness, Version version, bool loss_accepted);

}  // namespace tidemark
