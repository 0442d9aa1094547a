#include "bench/room.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <fstream>
#include <map>

#include "bench/kept.h"
#include "bench/machines.h"
#include "io/descriptor.h"
#include "io/memory_limit.h"

namespace tidemark::bench {
namespace {

constexpr double kMib = 1 << 20;
constexpr double kLeastCacheMib = 8;
// For a node's log and spools, and ext4's journal.
constexpr double kLeastDiskBytes = 300e6;
constexpr double kSpareDiskBytes = 2e9;

double data_bytes(const Options& options) { return static_cast<double>(options.trace.size_mb) * 1e6; }

// A node's directory after a shift, as measured. The other workloads are taken to be incompressible.
double expected_directory_bytes(const Options& options) {
  static const std::map<std::string, double> shares{
      {"freight", 0.27}, {"voyages", 0.3}, {"manifests", 0.52}, {"dispatch", 0.42}, {"counters", 0.6}};
  const auto found = shares.find(options.workload);
  return (found == shares.end() ? 1.3 : found->second) * data_bytes(options) + kLeastDiskBytes;
}

// The workload's state, the ledger and a fold's tables grow with the data. The buffers of a sort stop
// growing.
double driver_bytes(const Options& options) {
  const double further_shifts =
      std::min(1e9, 0.005 * data_bytes(options) * std::max(0.0, options.shifts - 1));
  return 200e6 + 0.012 * data_bytes(options) + further_shifts + std::min(1e9, 0.05 * data_bytes(options));
}

double available_memory() {
  std::ifstream file("/proc/meminfo");
  double kib = 0;
  for (std::string word; file >> word && (word != "MemAvailable:" || !(file >> kib));) {
  }
  return std::min(kib * 1024, static_cast<double>(usable_memory_bytes()));
}

// Memory, or a file system. Files in a tmpfs take from both.
struct Supply {
  std::string name;
  double free = 0;
  double needed = 0;
  unsigned disks = 0;  // that share what is spare
};

class Supplies {
 public:
  explicit Supplies(double memory_needed) : all_{{kMemory, {"memory", available_memory(), memory_needed}}} {}

  std::vector<Supply*> take(const std::filesystem::path& directory, double bytes) {
    std::filesystem::create_directories(directory);
    struct stat status{};
    struct statfs space{};
    checked(stat(directory.c_str(), &status), "look at " + directory.string());
    checked(statfs(directory.c_str(), &space), "look at " + directory.string());
    const double free = static_cast<double>(space.f_bavail) * static_cast<double>(space.f_bsize);
    std::vector used{&all_.try_emplace(status.st_dev, "room in " + directory.string(), free).first->second};
    if (space.f_type == TMPFS_MAGIC) used.push_back(&all_[kMemory]);
    for (Supply* supply : used) supply->needed += bytes;
    return used;
  }

  void check() const {
    for (const auto& [device, supply] : all_) {
      if (supply.needed <= supply.free) continue;
      fail(Code::kInvalid,
           "this run needs {:.1f} GB of {}, and {:.1f} are free; lower --size-mb, or choose another folder",
           supply.needed / 1e9, supply.name, supply.free / 1e9);
    }
  }

 private:
  static constexpr dev_t kMemory = 0;  // no file system has this number
  std::map<dev_t, Supply> all_;
};

}  // namespace

NodeRoom room_for_node(const Options& options, bool primary) {
  const double most_disk = primary ? options.most_primary_disk_bytes : options.most_follower_disk_bytes;
  NodeRoom room{.disk_bytes = static_cast<uint64_t>(
                    std::min(3 * expected_directory_bytes(options) + kSpareDiskBytes, most_disk))};
  if (options.memory_percent == 0 || (primary && options.roomy_primary)) return room;
  const double times = primary ? 2 : 1;
  const double share_mib = static_cast<double>(options.trace.size_mb) * options.memory_percent / 100;
  room.cache_mib = std::round(std::max(kLeastCacheMib, times * share_mib));
  room.memory_bytes = static_cast<uint64_t>(
      (times * share_mib + (primary ? options.primary_spare_mib : options.follower_spare_mib)) * kMib);
  return room;
}

void fit_to_machine(Options& options) {
  const double directory = expected_directory_bytes(options);
  Supplies supplies(driver_bytes(options) + static_cast<double>(room_for_node(options, true).memory_bytes +
                                                                room_for_node(options, false).memory_bytes));
  if (!options.kept.empty() && !is_kept(options)) supplies.take(options.kept, 2 * directory);
  const auto follower = supplies.take(options.directory, directory);
  const auto primary = supplies.take(
      options.primary_directory.empty() ? options.directory : options.primary_directory, directory);
  supplies.check();
  for (const auto* used : {&follower, &primary}) {
    for (Supply* supply : *used) ++supply->disks;
  }
  const auto most_bytes = [&](const std::vector<Supply*>& used) {
    double spare = INFINITY;
    for (const Supply* supply : used)
      spare = std::min(spare, (supply->free - supply->needed) / supply->disks);
    return directory + spare;
  };
  options.most_follower_disk_bytes = most_bytes(follower);
  options.most_primary_disk_bytes = most_bytes(primary);
}

void fit_to_own_machine(Options& options) {
  double nodes = followers_here(options);
  for (size_t member = 0; member < options.members; ++member)
    nodes += machine_of_member(options, member) == options.machine ? 1 : 0;
  Supplies supplies(0);
  const Supply& disk = *supplies.take(options.directory, nodes * expected_directory_bytes(options)).front();
  supplies.check();
  // An image's file system may come to use all of its blocks.
  options.most_primary_disk_bytes = options.most_follower_disk_bytes =
      0.95 * disk.free / std::max(1.0, nodes);
}

}  // namespace tidemark::bench
