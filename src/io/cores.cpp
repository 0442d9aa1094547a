#include "io/cores.h"

#include <sched.h>

#include <algorithm>
#include <climits>
#include <cmath>
#include <fstream>
#include <thread>

namespace tidemark {
namespace {

namespace fs = std::filesystem;

// "max" and -1 stand for no quota.
std::optional<unsigned> quota_of(const fs::path& group) {
  double quota = 0;
  double period = 0;
  std::ifstream(group / "cpu.max") >> quota >> period;
  std::ifstream(group / "cpu.cfs_quota_us") >> quota;
  std::ifstream(group / "cpu.cfs_period_us") >> period;
  if (quota <= 0 || period <= 0) return std::nullopt;
  return static_cast<unsigned>(std::ceil(quota / period));
}

unsigned allowed_cores() {
  cpu_set_t cores;
  // It fails on a machine with more cores than the set has room for.
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return std::thread::hardware_concurrency();
  return CPU_COUNT(&cores);
}

}  // namespace

std::optional<unsigned> quota_in_cores(const fs::path& root) {
  std::optional<unsigned> least;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controllers, group; std::getline(groups, id, ':') &&
                                           std::getline(groups, controllers, ':') &&
                                           std::getline(groups, group);) {
    const bool version_2 = controllers.empty();
    if (!version_2 && !("," + controllers + ",").contains(",cpu,")) continue;
    const fs::path mount = root / "sys/fs/cgroup" / (version_2 ? "" : "cpu");
    // A parent's quota binds too, and a container sees its own group as the mount's root.
    for (fs::path path = fs::path(group).relative_path();; path = path.parent_path()) {
      if (const auto quota = quota_of(mount / path)) least = std::min(*quota, least.value_or(*quota));
      if (path.empty()) break;
    }
  }
  return least;
}

unsigned usable_cores() {
  static const unsigned count = std::min(allowed_cores(), quota_in_cores("/").value_or(UINT_MAX));
  return count;
}

}  // namespace tidemark
