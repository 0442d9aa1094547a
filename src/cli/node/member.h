// Turns the options of `primary --group` into those of a member.
#pragma once

#include "cli/commands.h"

namespace tidemark::cli {

// Both throw kInvalid for options that cannot work. A group without etcd has no coordinator.
std::unique_ptr<Coordinator> coordinator_of(const Grouping& grouping);
MemberNodeOptions member_options(const PrimaryCommand& command);

}  // namespace tidemark::cli
