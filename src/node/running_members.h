// Whether the group of a stopped member goes on without it.
#pragma once

#include "node/succession.h"

namespace tidemark {

// Throws kReadOnly if the directory is a member's, and a node with the primary's key answers at the address
// of any of its seats or `peers`, or it has no address to ask. That group would go on taking commits which
// a restore has abandoned.
void refuse_while_members_run(const FleetAccess& fleet, const ReplicaOptions& options,
                              const std::vector<std::string>& peers);

}  // namespace tidemark
