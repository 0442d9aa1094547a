#include "io/control_groups.h"

#include <fstream>

namespace tidemark {

namespace fs = std::filesystem;

std::vector<fs::path> control_groups(const fs::path& root, const std::string& controller) {
  std::vector<fs::path> found;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controllers, group; std::getline(groups, id, ':') &&
                                           std::getline(groups, controllers, ':') &&
                                           std::getline(groups, group);) {
    const bool version_2 = controllers.empty();
    if (!version_2 && !("," + controllers + ",").contains("," + controller + ",")) continue;
    const fs::path mount = root / "sys/fs/cgroup" / (version_2 ? "" : controller);
    // A container sees its own group as the mount's root.
    for (fs::path path = fs::path(group).relative_path();; path = path.parent_path()) {
      found.push_back(mount / path);
      if (path.empty()) break;
    }
  }
  return found;
}

}  // namespace tidemark
