// Before a follower gives up versions that a restore or promotion abandoned, it saves what they had changed,
// since it may hold the only copy. The files are JSON Lines in DIR/abandoned, and only an operator removes
// them.
#pragma once

#include "history/position.h"
#include "store/draft.h"

namespace tidemark {

// `draft` has the tree of `held` as its base, and that of `target` under `root`. Saves each key that was put
// or deleted after the two histories parted, unless the target agrees. A deleted key that the target has put
// since is known only by its gap. Durable on return.
void save_abandoned_records(Disk& disk, const Path& directory, const Draft& draft, const Position& held,
                            const Ref& root, const Position& target);

// The one with the latest versions, or an empty path.
Path newest_abandoned_file(Disk& disk, const Path& directory);

}  // namespace tidemark
