#include "history/canary.h"

#include <array>

#include "io/file_marks.h"

namespace tidemark {
namespace {

std::array<Path, 2> places(const Path& witness) {
  return {Path(witness) += ".seal", Path(witness) += ".2.seal"};
}

// The time of birth outlasts a chown or a chmod. A file system that has none leaves the time of change.
uint64_t stamp_in(const FileTimes& times) { return times.born != 0 ? times.born : times.changed; }

CanaryFate compare(Disk& disk, const Path& file, const Canary& canary) {
  if (canary.none() || !disk.exists(file)) return CanaryFate::kGone;
  // A new file's two times are one, so either will do if the system has begun or ceased to tell the first.
  const FileTimes times = disk.times(file);
  // But where the time of change is that of modification, a copy keeps it, and is born after it.
  if (times.born == canary.stamp || (times.changed == canary.stamp && times.born <= times.changed))
    return CanaryFate::kUntouched;
  const bool same = canary.identity != 0 && disk.identity(file) == canary.identity;
  return same ? CanaryFate::kTouched : CanaryFate::kGone;
}

Canary make_at(Disk& disk, const Path& file) {
  disk.remove(file);
  disk.open(file, Open::kCreate);
  return {stamp_in(disk.times(file)), disk.identity(file)};
}

}  // namespace

CanaryFate fate_of(Disk& disk, const Path& witness, const Canary& canary) {
  const auto [one, other] = places(witness);
  const CanaryFate first = compare(disk, one, canary);
  return std::max(first, compare(disk, other, canary));
}

bool keeps_identity(Disk& disk, const Path& witness, const Canary& canary) {
  return canary.identity != 0 && !identity_can_lapse(witness) &&
         std::ranges::any_of(places(witness), [&](const Path& file) {
           return disk.exists(file) && disk.identity(file) == canary.identity;
         });
}

bool has_canary_since(Disk& disk, const Path& witness, uint64_t unix_micros) {
  return std::ranges::any_of(places(witness), [&](const Path& file) {
    return disk.exists(file) && stamp_in(disk.times(file)) / 1000 >= unix_micros;
  });
}

Canary make_canary(Disk& disk, const Path& witness, const Canary& kept) {
  const auto [one, other] = places(witness);
  // Where times are coarse, both can have the same.
  const bool keeps_one = compare(disk, one, kept) != CanaryFate::kGone &&
                         (kept.identity == 0 || !disk.exists(other) || disk.identity(other) != kept.identity);
  const Path& file = keeps_one ? other : one;
  // Where a new file gets the identity of one that was removed, so would a copy.
  const uint64_t removed = kept.identity == 0 ? make_at(disk, file).identity : 0;
  Canary made = make_at(disk, file);
  if (made.identity == removed) made.identity = 0;
  return made;
}

void sync_canaries(Disk& disk, const Path& witness) {
  for (const Path& file : places(witness)) {
    if (disk.exists(file)) disk.open(file, Open::kExisting)->sync();
  }
  disk.sync_directory(witness.parent_path());
}

void remove_canaries(Disk& disk, const Path& witness) {
  for (const Path& file : places(witness)) disk.remove(file);
  disk.sync_directory(witness.parent_path());
}

}  // namespace tidemark
