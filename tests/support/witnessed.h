#pragma once

#include "history/witness_file.h"
#include "support/sim_disk.h"

namespace tidemark {

// What a node's witness says, read from a copy, since the node may hold its lock.
inline std::optional<WitnessRecord> witnessed_on(const SimDisk& disk, const Path& state_directory,
                                                 const Path& directory, const PublicKey& key) {
  SimDisk copy;
  copy.copy_tree(disk, state_directory, state_directory);
  const auto record = WitnessFile(copy, state_directory, directory).read();
  return record && record->database == database_id_of(key) ? record : std::nullopt;
}

}  // namespace tidemark
