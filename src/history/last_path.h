// A directory's note of the path that it was last used at, by which its witness is found after a move.
// The note needs no trust: whatever witness it leads to, the data is still compared with that.
#pragma once

#include <optional>

#include "io/disk.h"

namespace tidemark {

// The canonical path noted in `directory`, if that is not its own. Throws if the note cannot be read.
std::optional<Path> former_path(Disk& disk, const Path& directory);
bool has_noted_a_path(Disk& disk, const Path& directory);
// Whether another directory is still there, so that this one is a copy and was not moved.
bool left_behind(Disk& disk, const Path& former, const Path& directory);
// Durably.
void note_path(Disk& disk, const Path& directory);

}  // namespace tidemark
