// Looks into a machine's data file. It works on a copy, so no fault strikes and no task gets a turn.
#pragma once

#include "page/ref.h"
#include "sim/model/history.h"
#include "store/disk/log.h"
#include "support/sim_disk.h"

namespace tidemark::sim {

// The offset of a byte that some record has, or had. Much of the file is holes and padding.
uint64_t draw_stored_byte(const SimDisk& disk, const Path& directory, SeededRandom& random);
// Of the header that a start would use.
Version saved_version(const SimDisk& disk, const Path& directory);
struct ReplayStart {
  LogOffset offset = 0;
  bool by_spare = false;  // since neither header is whole
};
// Where the replay of a start would begin. Nothing if it cannot start.
std::optional<ReplayStart> replay_start(const SimDisk& disk, const Path& directory,
                                        const Path& state_directory);
// Empty if there is none.
Path spare_header_in(const SimDisk& disk, const Path& state_directory);
// Counts the patches and dictionaries of the saved tree, as far as it can be read.
void tally_stored_forms(const SimDisk& disk, const Path& directory, Tally& tally);

}  // namespace tidemark::sim
