// A copy that becomes a lone primary at a new path may be a trial, or may replace an original that was
// renamed aside. Neither side can tell alone: a sandbox hides the original from a trial, and a chmod passes
// for a rename. So the copy notes when it found the former path vacant, and the original looks for signs that
// it was away then.
#pragma once

#include "history/witness_record.h"
#include "io/disk.h"

namespace tidemark {

// Durably, wherever it can. Does nothing if the directory was last used where it is, or its original is
// there.
void note_vacancy(Disk& disk, const Path& witness, const Path& directory, const WitnessRecord& record);
// Whether a copy went on while this lone primary was away from the path at which it last ran. Notes up to
// that Unix time do not count. Throws if one cannot be read.
bool was_replaced_while_away(Disk& disk, const Path& witness, const Path& directory, const Path& last_ran_at,
                             const WitnessRecord& record, uint64_t ran_until_ns);

}  // namespace tidemark
