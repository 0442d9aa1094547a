// A disk for one node: ext4 on a loop device, whose traffic the kernel counts. Needs root. Only this process
// and its children see it, and it vanishes with them. Make it on the main thread.
#pragma once

#include <filesystem>
#include <string>

#include "io/descriptor.h"

namespace tidemark::bench {

// Requests that reached the device, the file system's own included.
struct DeviceTraffic {
  double reads = 0;
  double read_bytes = 0;
  double writes = 0;
  double written_bytes = 0;

  DeviceTraffic operator-(const DeviceTraffic& earlier) const {
    return {reads - earlier.reads, read_bytes - earlier.read_bytes, writes - earlier.writes,
            written_bytes - earlier.written_bytes};
  }
};

class LoopDisk {
 public:
  // Its image is a sparse, nameless file beside the mount point.
  LoopDisk(std::filesystem::path mount_point, uint64_t bytes);
  LoopDisk(const LoopDisk&) = delete;
  ~LoopDisk();

  // As MAJOR:MINOR.
  [[nodiscard]] const std::string& number() const { return number_; }
  [[nodiscard]] DeviceTraffic traffic() const;
  // Drops whatever has not reached the device, and fails all that follows.
  void cut_power() const;
  // Once nothing uses it. It then has nothing in the system's cache.
  void remount() const;

 private:
  void attach(int image);
  void mount() const;

  std::filesystem::path mount_point_;
  std::string device_;
  Descriptor loop_;
  std::string number_;
};

}  // namespace tidemark::bench
