#pragma once

#include <string_view>

namespace tidemark {

// This program's, as in "0.6.0".
std::string_view release_name();
// Whether a node that gives that name, or none, is older than 0.5.0, so that this program does not speak to
// it.
bool is_outdated_release(std::string_view name);

}  // namespace tidemark
