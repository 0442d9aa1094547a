// How often a node has gone on from a witness that was a copy. The originals may have been renamed aside, and
// no canary tells them if they come back. So the count is also kept where such a rename leaves it: next to
// the state directory and next to the data directory. A witness with a lower count has been superseded.
#pragma once

#include <functional>

#include "io/disk.h"

namespace tidemark {

// 0 if no place has it. Throws if one cannot be read.
uint64_t read_copy_count(Disk& disk, const Path& witness, const Path& directory);
// Whether either place got it at or after that Unix time.
bool has_copy_count_since(Disk& disk, const Path& witness, const Path& directory, uint64_t unix_micros);
// Durably. Throws if neither place takes it, and then only the machine's memory has it.
void write_copy_count(Disk& disk, const Path& witness, const Path& directory, uint64_t count);
// Those places may be read-only, or have been renamed along. So this looks for the witness under each other
// name that a folder on its path may have been given, and leaves the count in that state directory, where it
// holds only for this path. It passes over what it cannot read or write.
void leave_count_with_originals(Disk& disk, const Path& witness, uint64_t count,
                                const std::function<bool(const Path&)>& is_original);

}  // namespace tidemark
