// The durable header: what recovery starts from. It is kept twice, and each copy is replaced atomically, so a
// bad copy is always damage and the other then holds the same state.
#pragma once

#include "store/disk/log.h"
#include "store/disk/segment_use.h"
#include "store/snapshot.h"

namespace tidemark {

// Where the commit ids lie in their log.
struct SavedIds {
  LogOffset start = 0;
  LogOffset end = 0;
  Version complete_since = 0;  // as in CommitIds
};

struct Manifest {
  uint64_t sequence = 0;
  Geometry geometry;
  uint32_t log_salt = 0;
  Label label;
  Ref root;
  LogOffset log_start = 0;
  SavedIds commit_ids;
  // Pages below a damaged one were dropped without being found, so `used` may be too large.
  bool leaked = false;
  SegmentUse used{geometry};
  std::vector<std::string> dictionaries;  // of PageCodec
  std::string erases;                     // an EraseOutline
  bool outdated = false;                  // it was read in an earlier format
};

bool has_manifest(Disk& disk, const Path& directory);
Manifest read_manifest(Disk& disk, const Path& directory);
// The name of a copy that is missing or unreadable, or nothing. One that is merely older is what a crash
// leaves.
std::string damaged_manifest_copy(Disk& disk, const Path& directory);
// Also makes what it returns durable in both copies, and past format 1, if there is room.
Manifest recover_manifest(Disk& disk, Health& health, const Path& directory);
// If it throws kNoSpace, both copies are as before.
void write_manifest(Disk& disk, Health& health, const Path& directory, const Manifest& manifest);
// Durably, to a file outside the directory.
void copy_manifest(Disk& disk, const Path& directory, const Path& copy);
// Puts such a copy in the place of two damaged ones, if it is sound. Returns whether it did.
bool mend_manifest(Disk& disk, const Path& directory, const Path& copy);

void write_label(std::string& out, const Label& label);
Label read_label(ByteReader& reader);

}  // namespace tidemark
