#pragma once

#include "io/disk.h"
#include "store/readable.h"

namespace tidemark {

// Gives a closed store a label with a lower version, which no open one can take. Its last act must have been
// a checkpoint, and its tree must be that version's. It forgets its commit ids.
void take_earlier_label(Disk& disk, const Path& directory, const Label& label);

}  // namespace tidemark
