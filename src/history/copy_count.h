// How often a node has gone on from a witness that was a copy. The originals may have been renamed aside, and
// no canary tells them if they come back. So the count is also kept where such a rename leaves it: next to
// the state directory and next to the data directory. A witness with a lower count has been superseded.
#pragma once

#include <map>

#include "history/witness_record.h"
#include "io/disk.h"

namespace tidemark {

// 0 if neither place has it. Throws if one cannot be read.
uint64_t read_copy_count(Disk& disk, const Path& witness, const Path& directory);
// Whether either place got it at or after that Unix time.
bool has_copy_count_since(Disk& disk, const Path& witness, const Path& directory, uint64_t unix_micros);
// Durably. Throws if neither place takes it.
void write_copy_count(Disk& disk, const Path& witness, const Path& directory, uint64_t count);

// A lone primary or the library.
bool commits_alone(const WitnessRecord& record);

// Those two places can be renamed along, or be read-only. So a node that alone confirms commits also leaves
// the count in every folder further up, and in two that belong to the machine. Others share those, so the
// file is named by the database too.
struct FarCount {
  enum class Of : uint8_t {
    kCopies,
    kVacancy,  // the Unix time, in ns, at which a copy went on elsewhere
    kVersion,  // one that the library has had at that path
  };

  Disk& disk;
  Path witness;
  Path directory;
  const WitnessRecord& record;
  Of of = Of::kCopies;

  // Of those left at or after that Unix time, and 0 for any other node. Throws if one cannot be read.
  [[nodiscard]] uint64_t read(uint64_t since_ns = 0) const;
  [[nodiscard]] std::map<Path, uint64_t> by_folder() const;
  // Durably, wherever it can.
  void write(uint64_t count) const;
};

// Dates this node's notes ahead again, wherever it can, if a reader or an older release has let them age.
// That moves their time of change, so only a witness that none of them supersedes may do it.
void refresh_notes(Disk& disk, const Path& witness, const Path& directory, const WitnessRecord& record);

}  // namespace tidemark
