// Stands in for a computer of a node's own: some cores, a cap on memory that includes the system's cache, and
// a disk that can be slowed. Uses whichever version of control groups has the memory controller. Needs root.
#pragma once

#include <vector>

#include "bench/cleanup.h"
#include "bench/loop_disk.h"

namespace tidemark::bench {

// Each way. 0 is no limit.
struct DiskSpeed {
  uint64_t operations_per_second = 0;
  uint64_t bytes_per_second = 0;
  bool free_writes = false;  // only reads are limited
};

using Cores = std::vector<int>;

// Chooses that many, or all for 0. If enough are left, this thread and all that it starts keep off them.
Cores set_cores_aside(unsigned count);

struct ComputerSize {
  Cores cores;                // none for the benchmark's own
  uint64_t memory_bytes = 0;  // 0 for no cap
  DiskImage disk;
};

class SmallComputer {
 public:
  // The disk starts at full speed.
  SmallComputer(const std::filesystem::path& mount_point, const ComputerSize& size);

  // The words that run a command on it.
  [[nodiscard]] std::vector<std::string> wrapper() const;
  [[nodiscard]] const LoopDisk& disk() const { return disk_; }
  // How long its cores have been busy with anything, if it has been given some.
  [[nodiscard]] double busy_core_seconds() const;
  void limit_disk(DiskSpeed speed) const;

 private:
  [[nodiscard]] std::vector<std::pair<std::filesystem::path, std::string>> disk_settings(
      DiskSpeed speed) const;

  LoopDisk disk_;
  Cleanup cleanup_;  // after the disk, so that its limits are lifted before anyone else gets the device
  bool version_1_;
  std::filesystem::path group_;
  Cores cores_;
};

}  // namespace tidemark::bench
