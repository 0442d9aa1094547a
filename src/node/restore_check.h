#pragma once

#include "node/open.h"
#include "replica/offline/offline.h"

namespace tidemark {

// Asks the fleet that a stopped primary knows of. Ends with Error(kConflict), in words, if the restore may
// abandon commits. Keep the result until `done` has run.
std::shared_ptr<void> check_restore(Environment environment, Scheduler& scheduler, Network& network,
                                    const Path& directory, const RestorePlan& plan, Duration patience,
                                    Done<void> done);

}  // namespace tidemark
