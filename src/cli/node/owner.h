#pragma once

#include "cli/commands.h"

namespace tidemark::cli {

// When root works on another user's node, makes the files that it creates that user's, so that the service
// can still open them. It keeps root's access to everything else. Call it before any thread starts.
void create_files_as_owner(const Local& local);

}  // namespace tidemark::cli
