// The one rule for giving up a log beyond the place where its replay stopped. Versions that the node's next
// history has are elsewhere too. Any others may be the only copy, so their sound commits are first saved in
// DIR/abandoned, and nothing but an operator gives them up for a read that has failed.
#pragma once

#include "history/lineage.h"
#include "store/store.h"

namespace tidemark {

// For a store that has just opened with abandon_damaged_log. `shown` is what its witness names, if anything.
// A member's commits are its group's, whereas those in a follower's log are from its time as the primary.
enum class LoggedBy : uint8_t { kItself, kItsGroup };
void guard_unreplayed_log(Disk& disk, const Path& directory, Store& store, Point shown, LoggedBy commits);

// For an operator's command, before LogReplay::end().
void save_unreplayed_commits(Disk& disk, const Path& directory, Store& store);

}  // namespace tidemark
