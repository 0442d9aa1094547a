#pragma once

#include <concepts>

#include "history/slice_catalog.h"
#include "replica/file_key.h"
#include "transfer/body_file.h"

namespace tidemark {

// The files that hold one version: a backup, and for a point of an archive the deltas that lead on from it.
struct BackupSource {
  BackupSource(const std::convertible_to<Path> auto& file) : backup(file) {}

  Path backup;
  ByteSource pipe;  // if it comes down one; `backup` is then only its name
  std::vector<Path> deltas;
  Revocations revocations;    // besides those in the files
  SliceCatalog slices;        // likewise
  std::vector<FileKey> keys;  // for those that are encrypted
};

}  // namespace tidemark
