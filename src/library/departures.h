// A library's directory has no lineage, and each path on each machine has its own witness. So a directory
// notes the version at which it left each witness: whatever it has beyond that was committed elsewhere.
#pragma once

#include "io/disk.h"
#include "page/ref.h"

namespace tidemark {

// The id of a witness whose arrival the directory had no room to note. All other ids are odd.
constexpr uint64_t kUnnotedWitness = 2;

// How much of a directory at that version can have been committed under the witness with that id.
Version made_here(Disk& disk, const Path& directory, uint64_t witness, Version version);
// Whether it has been used at its present path, under any witness.
bool has_been_here(Disk& disk, const Path& directory);
// A loss is accepted for every witness of this path, since an operator's state directory is seldom the
// program's. Returns false if the disk is full.
bool note_arrival(Disk& disk, const Path& directory, uint64_t witness, Version version, bool loss_accepted);

}  // namespace tidemark
