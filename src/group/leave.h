// The way out for a group that has lost its majority for good.
#pragma once

#include "replica/options.h"

namespace tidemark::group {

// Makes a stopped member's directory no member's. Its store first takes every entry of its log, since any of
// them may have been acknowledged. It then serves only after a restore. Can be repeated if it is interrupted.
void leave_group(Environment environment, const ReplicaOptions& options);

}  // namespace tidemark::group
