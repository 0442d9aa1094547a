// A primary's page that is damaged before any follower has it. No version from its birth on can be shipped,
// until a commit clears the page: with its records, if they can be worked out again, or without them.
#pragma once

#include "history/position.h"
#include "replica/replica.h"

namespace tidemark {

// What an operator calls it.
std::string page_name(const Damage& page);
// What is wrong and what to do, for the status of every node.
std::string describe_lost_pages(Replica& primary);

// Keeps the log that a rebuild would need, given the furthest follower's version: 0 if there is no follower.
void keep_unshipped_log(Store& store, Version shipped, const ReplicaTuning& tuning, bool stopping);

// On a follower: its own, older records in the page's range, proven by its signed header.
std::string prove_older_records(const Snapshot& snapshot, const Position& position, const Damage& page,
                                size_t most_bytes);

// The commit that writes the page's records again, from such a proof and the commits logged since: the first
// stretch of them that is known, and fits one commit. The rest stays lost, for another proof to mend.
// Each record keeps the version that wrote it, so no client takes this for a write.
// Throws kCorrupt for a bad proof, and kExpired if the log no longer goes back that far.
Commit rebuild_lost_page(Store& store, const KeyRing& keys, const Lineage& lineage, const Damage& page,
                         Bytes proof);

}  // namespace tidemark
