#include "history/seal.h"

namespace tidemark {

Path seal_of(const Path& witness) { return Path(witness) += ".seal"; }

uint64_t stamp_of(Disk& disk, const Path& file) { return disk.exists(file) ? disk.times(file).changed : 0; }

uint64_t make_seal(Disk& disk, const Path& witness) {
  // Made anew, since no sync of a file that is there already need save its times.
  disk.remove(seal_of(witness));
  disk.open(seal_of(witness), Open::kCreate)->sync();
  disk.sync_directory(witness.parent_path());
  return stamp_of(disk, seal_of(witness));
}

bool was_backdated(Disk& disk, const Path& witness) {
  const FileTimes times = disk.times(witness);
  return times.changed != times.written;
}

}  // namespace tidemark
