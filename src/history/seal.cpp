#include "history/seal.h"

#include <array>

namespace tidemark {
namespace {

std::array<Path, 2> seals_of(const Path& witness) {
  return {Path(witness) += ".seal", Path(witness) += ".2.seal"};
}

// The time of birth outlasts a chown or a chmod. A file system that has none leaves the time of change.
uint64_t birth_of(Disk& disk, const Path& seal) {
  if (!disk.exists(seal)) return 0;
  const FileTimes times = disk.times(seal);
  return times.born != 0 ? times.born : times.changed;
}

}  // namespace

uint64_t stamp_of(Disk& disk, const Path& file) { return disk.exists(file) ? disk.times(file).changed : 0; }

bool has_seal(Disk& disk, const Path& witness, uint64_t stamp) {
  return std::ranges::any_of(seals_of(witness),
                             [&](const Path& seal) { return birth_of(disk, seal) == stamp; });
}

bool has_seal_since(Disk& disk, const Path& witness, uint64_t unix_micros) {
  return std::ranges::any_of(seals_of(witness), [&](const Path& seal) {
    return disk.exists(seal) && birth_of(disk, seal) / 1000 >= unix_micros;
  });
}

uint64_t make_seal(Disk& disk, const Path& witness, uint64_t kept) {
  const auto seals = seals_of(witness);
  const Path& seal = seals[kept != 0 && birth_of(disk, seals[0]) == kept ? 1 : 0];
  disk.remove(seal);
  disk.open(seal, Open::kCreate)->sync();
  disk.sync_directory(witness.parent_path());
  return birth_of(disk, seal);
}

void remove_seals(Disk& disk, const Path& witness, uint64_t kept) {
  for (const Path& seal : seals_of(witness)) {
    if (birth_of(disk, seal) != kept) disk.remove(seal);
  }
  disk.sync_directory(witness.parent_path());
}

}  // namespace tidemark
