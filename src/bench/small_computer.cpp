#include "bench/small_computer.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <numeric>
#include <random>
#include <sstream>

namespace tidemark::bench {
namespace {

namespace fs = std::filesystem;

fs::path groups() { return "/sys/fs/cgroup"; }

void set(const fs::path& file, const std::string& value) {
  const std::string action = fmt::format("write '{}' to {}", value, file.string());
  const Descriptor setting(checked(open(file.c_str(), O_WRONLY | O_CLOEXEC), action));
  checked(static_cast<int>(write(setting.get(), value.data(), value.size())), action);
}

// Version 1 nests the new group in the benchmark's own, whose cap then still holds. Version 2 allows no
// children beside processes, except at its root.
fs::path parent_group(bool version_1) {
  if (!version_1) {
    set(groups() / "cgroup.subtree_control", "+memory +io");
    return groups();
  }
  constexpr std::string_view kMark = ":memory:/";
  std::ifstream own("/proc/self/cgroup");
  for (std::string line; std::getline(own, line);) {
    if (const size_t mark = line.find(kMark); mark != std::string::npos)
      return groups() / "memory" / line.substr(mark + kMark.size());
  }
  fail(Code::kIo, "this process is in no memory control group");
}

}  // namespace

// At random, so that two runs at once rarely share them.
Cores set_cores_aside(unsigned count) {
  constexpr size_t kLeastLeft = 4;
  cpu_set_t allowed;
  checked(sched_getaffinity(0, sizeof allowed, &allowed), "list the cores");
  Cores cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  std::ranges::shuffle(cores, std::random_device());
  const bool leaves_enough = count > 0 && count + kLeastLeft <= cores.size();
  if (count > 0 && count < cores.size()) cores.resize(count);
  if (!leaves_enough) return cores;
  for (const int core : cores) CPU_CLR(core, &allowed);
  checked(sched_setaffinity(0, sizeof allowed, &allowed), "keep off the follower's cores");
  return cores;
}

SmallComputer::SmallComputer(const fs::path& mount_point, const ComputerSize& size)
    : disk_(mount_point, size.disk),
      version_1_(fs::exists(groups() / "memory/memory.limit_in_bytes")),
      group_(parent_group(version_1_) /
             fmt::format("tidemark-bench-{}-{}", getpid(), mount_point.filename().string())),
      cores_(size.cores) {
  for (const auto& [file, value] : disk_settings({}))
    cleanup_.add(fmt::format("echo {} > {}", for_shell(value), for_shell(file)));
  // A killed node takes a moment to leave it.
  cleanup_.add(
      fmt::format("for try in $(seq 300); do rmdir {0} 2>/dev/null; test -d {0} || break; sleep 0.1; done",
                  for_shell(group_)));
  fs::create_directory(group_);
  if (size.memory_bytes == 0) return;
  set(group_ / (version_1_ ? "memory.limit_in_bytes" : "memory.max"), std::to_string(size.memory_bytes));
  set(group_ / (version_1_ ? "memory.swappiness" : "memory.swap.max"), "0");
}

std::vector<std::string> SmallComputer::wrapper() const {
  std::vector<std::string> words{"sh", "-c", R"(echo $$ > "$0" && exec "$@")", group_ / "cgroup.procs"};
  if (!cores_.empty())
    words.insert(words.end(), {"taskset", "-c", fmt::format("{}", fmt::join(cores_, ","))});
  return words;
}

double SmallComputer::busy_core_seconds() const {
  std::ifstream file("/proc/stat");
  double ticks = 0;
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    std::istringstream words(line);
    std::string name;
    std::array<double, 8> states{};  // user, nice, system, idle, iowait, irq, softirq and steal
    words >> name;
    for (double& state : states) words >> state;
    if (std::ranges::any_of(cores_, [&](int core) { return name == fmt::format("cpu{}", core); }))
      ticks += std::accumulate(states.begin(), states.end(), 0.0) - states[3] - states[4];
  }
  return ticks / static_cast<double>(sysconf(_SC_CLK_TCK));
}

// Version 1 charges the kernel's write-back to the root group, so the limit goes there. It binds this device
// alone.
std::vector<std::pair<fs::path, std::string>> SmallComputer::disk_settings(DiskSpeed speed) const {
  const DiskSpeed writes = speed.free_writes ? DiskSpeed() : speed;
  if (!version_1_) {
    const auto limit = [](uint64_t most) { return most == 0 ? "max" : std::to_string(most); };
    return {{group_ / "io.max",
             fmt::format("{} riops={} rbps={} wiops={} wbps={}", disk_.number(),
                         limit(speed.operations_per_second), limit(speed.bytes_per_second),
                         limit(writes.operations_per_second), limit(writes.bytes_per_second))}};
  }
  std::vector<std::pair<fs::path, std::string>> settings;
  for (const auto& [way, limits] : {std::pair{"read", speed}, {"write", writes}}) {
    for (const auto& [unit, most] :
         {std::pair{"iops", limits.operations_per_second}, {"bps", limits.bytes_per_second}}) {
      settings.emplace_back(groups() / fmt::format("blkio/blkio.throttle.{}_{}_device", way, unit),
                            fmt::format("{} {}", disk_.number(), most));
    }
  }
  return settings;
}

void SmallComputer::limit_disk(DiskSpeed speed) const {
  for (const auto& [file, value] : disk_settings(speed)) set(file, value);
}

}  // namespace tidemark::bench
