#pragma once

#include <string_view>

namespace tidemark {

// This program's, as in "0.4.0".
std::string_view release_name();

}  // namespace tidemark
