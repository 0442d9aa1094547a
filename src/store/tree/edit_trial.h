// Which siblings a commit needs depends on how its earlier edits fall, so only making them shows that. This
// makes them in copies, which it throws away. It needs no lock, and leaves damage for the real edits to find.
#pragma once

#include "store/disk/pinned_pages.h"
#include "store/snapshot.h"

namespace tidemark {

// Pins the pages that the commits would read if they came next after that version.
void try_edits(const Snapshot& snapshot, std::span<const Commit> commits, PinnedPages::Pin& pin);

}  // namespace tidemark
