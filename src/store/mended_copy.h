// Mended pages on their own, for older snapshots to borrow. The version that a repair made has them too, but
// keeping that can come to cost a copy of the data.
#pragma once

#include "store/store.h"

namespace tidemark {

// A copy in memory of the page or value that was damaged, and of what lies below it, up to `most_pages` in
// all. Its root is that page, so it is good for Snapshot::lend_pages() alone. Null if `mended` lacks the
// page.
SnapshotPtr copy_mended(PageFile& file, const Snapshot& mended, const Damage& damage, size_t most_pages);

}  // namespace tidemark
