// Tells a witness that was copied or put back from the one that the node wrote. The witness names the time
// at which an empty file beside it, its seal, was made. A copy of the seal is made later, and the node keeps
// replacing the seal, so a witness that is overwritten in place names one that has gone.
#pragma once

#include "io/disk.h"

namespace tidemark {

// When the file was made or last touched in any way, or 0 if it is missing.
uint64_t stamp_of(Disk& disk, const Path& file);

bool has_seal(Disk& disk, const Path& witness, uint64_t stamp);
// Whether it has any that was made at or after that Unix time.
bool has_seal_since(Disk& disk, const Path& witness, uint64_t unix_micros);
// Makes one beside the seal with the stamp `kept`, if there is such. Returns its stamp, which is durable.
uint64_t make_seal(Disk& disk, const Path& witness, uint64_t kept);
// Durably, all but the one with that stamp.
void remove_seals(Disk& disk, const Path& witness, uint64_t kept = 0);

}  // namespace tidemark
