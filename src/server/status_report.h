// A node's status for programs and people. Both forms have the same fields.
#pragma once

#include <string>

#include "server/context.h"

namespace tidemark::server {

std::string status_json(Context& context, bool with_fleet);
// As name:value lines, with a nested field's name joined to its parent's by an underscore.
std::string status_lines(Context& context);

std::string_view software_version();
// The process's memory. It walks the allocator's free lists under their locks, so it is not part of the
// status.
std::string memory_json(Context& context);

}  // namespace tidemark::server
