#include "io/cores.h"

#include <sched.h>

#include <algorithm>
#include <climits>
#include <cmath>
#include <fstream>
#include <thread>

#include "io/control_groups.h"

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
  for (const fs::path& group : control_groups(root, "cpu")) {
    if (const auto quota = quota_of(group)) least = std::min(*quota, least.value_or(*quota));
  }
  return least;
}

unsigned usable_cores() {
  static const unsigned count = std::min(allowed_cores(), quota_in_cores("/").value_or(UINT_MAX));
  return count;
}

}  // namespace tidemark
