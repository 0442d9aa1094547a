// A tree whose readers can be stopped. A walk on a slow disk takes seconds, and keeps its version's pages
// meanwhile, though commits may be waiting for their room.
#pragma once

#include <atomic>

#include "transfer/target_tree.h"

namespace tidemark {

using StopFlag = std::shared_ptr<std::atomic<bool>>;

// Once the flag is set, each read throws Error(kExpired).
TargetTree stoppable(TargetTree tree, StopFlag stopped);

}  // namespace tidemark
