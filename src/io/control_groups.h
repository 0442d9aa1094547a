// Where Linux keeps the limits that bind this process.
#pragma once

#include <filesystem>
#include <vector>

namespace tidemark {

// The directories of its control groups for that controller, and of their parents, in either version. `root`
// holds proc/ and sys/.
std::vector<std::filesystem::path> control_groups(const std::filesystem::path& root,
                                                  const std::string& controller);

}  // namespace tidemark
