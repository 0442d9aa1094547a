// What a node's witness says that it has shown, noted again in the machine's memory. A volume that was
// rolled back with its witness looks just as after a crash, but no snapshot of it brings that note back.
#pragma once

#include "history/witness_record.h"
#include "io/disk.h"

namespace tidemark {

// The witness has one of the two, as while it is being written.
void remember_shown(Disk& disk, const WitnessRecord& record, const WitnessRecord& or_else);
// Before the witness moves on unnoted, as in another role. The note would vouch for a state that it has left.
void forget_shown(Disk& disk, const WitnessRecord& record, const WitnessRecord& next);
// Likewise for any other node that last had that witness file, as before it was emptied.
void forget_predecessor(Disk& disk, const Path& witness, const WitnessRecord& record);
// Whether this machine knows that record to be the node's latest. After a reboot it does not.
bool remembers_shown(Disk& disk, const WitnessRecord& record);
// The restore id that this machine knows that node to have got to, or 0.
uint64_t recall_restore_id(Disk& disk, const WitnessRecord& record);

}  // namespace tidemark
