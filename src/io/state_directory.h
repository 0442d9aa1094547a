#pragma once

#include <filesystem>

namespace tidemark {

// Where witnesses go by the environment's word. Empty if it has none.
std::filesystem::path default_state_directory();

}  // namespace tidemark
