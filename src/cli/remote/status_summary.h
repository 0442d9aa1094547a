#pragma once

#include "cli/commands.h"

namespace tidemark::cli {

// A line for each node. It prints those that answer, and then throws if one has not.
void print_status_of_many(const StatusCommand& command);

}  // namespace tidemark::cli
