#pragma once

#include <concepts>

#include "history/slice_catalog.h"

namespace tidemark {

// The files that hold one version: a backup, and for a point of an archive the deltas that lead on from it.
struct BackupSource {
  BackupSource(const std::convertible_to<Path> auto& file) : backup(file) {}

  Path backup;
  std::vector<Path> deltas;
  Revocations revocations;  // besides those in the files
  SliceCatalog slices;      // likewise
};

}  // namespace tidemark
