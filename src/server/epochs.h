// A version's epoch, as clients see it. The two name a commit even where its number was given out again.
#pragma once

#include "replica/replica.h"

namespace tidemark::server {

// 0 if the label's history lacks that version. Quick enough for each commit.
uint64_t epoch_at(const Label& label, Version version);
// Throws kTimeout if the label is behind that point, and kAbandoned if its history lacks it. An epoch of 0
// stands for any.
void require_reached(const Label& label, Point least);
// For an answer that stands even if the node shows nothing.
SnapshotPtr view_if_any(Replica& replica);

std::string epoch_text(uint64_t epoch);
// The reverse. Throws kInvalid.
uint64_t require_epoch(Bytes text);

}  // namespace tidemark::server
