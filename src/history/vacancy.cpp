#include "history/vacancy.h"

#include "history/copy_count.h"
#include "history/last_path.h"

namespace tidemark {
namespace {

// A rename changes the time of what is renamed, and of the folder that it comes into. A folder that took the
// note was in its place.
bool may_have_come_back(Disk& disk, Path path, const std::map<Path, uint64_t>& notes, uint64_t since_ns) {
  const auto has_changed = [&](const Path& each) {
    return disk.exists(each) && disk.times(each).changed >= since_ns;
  };
  for (; path.has_relative_path(); path = path.parent_path()) {
    if (const auto note = notes.find(path); note != notes.end() && note->second >= since_ns) break;
    if (has_changed(path) && has_changed(path.parent_path())) return true;
  }
  return false;
}

// Another user's folder may well hold the original, and must not stop a restore.
bool is_vacant(Disk& disk, const Path& former, const Path& directory) try {
  return !left_behind(disk, former, directory);
} catch (const Error&) {
  return false;
}

}  // namespace

void note_vacancy(Disk& disk, const Path& witness, const Path& directory, const WitnessRecord& record) {
  const std::optional<Path> former = former_path(disk, directory);
  if (!former || !is_vacant(disk, *former, directory)) return;
  // This run has written the witness, so that has the time by the clock that stamps the original's folders.
  FarCount{disk, witness, *former, record, FarCount::Of::kVacancy}.write(disk.times(witness).changed);
}

bool was_replaced_while_away(Disk& disk, const Path& witness, const Path& directory, const Path& last_ran_at,
                             const WitnessRecord& record, uint64_t ran_until_ns) {
  const auto notes = FarCount{disk, witness, last_ran_at, record, FarCount::Of::kVacancy}.by_folder();
  const Path path = disk.canonical(directory);
  return std::ranges::any_of(notes, [&](const auto& note) {
    return note.second > ran_until_ns &&
           (path != disk.canonical(last_ran_at) || may_have_come_back(disk, path, notes, note.second));
  });
}

}  // namespace tidemark
