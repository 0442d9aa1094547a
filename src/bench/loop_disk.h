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

// A sparse, nameless file.
struct DiskImage {
  uint64_t bytes = 0;
  // Where it lies, if not beside the mount point. That is meant for memory, so it gives back what is freed.
  std::filesystem::path directory;
  std::filesystem::path copy_of;  // a saved one, whose size it has; empty for a new file system
};

// A file or a directory, with its holes.
void copy_sparse(const std::filesystem::path& from, const std::filesystem::path& to,
                 const std::filesystem::path& log);

class LoopDisk {
 public:
  LoopDisk(std::filesystem::path mount_point, const DiskImage& image);
  LoopDisk(const LoopDisk&) = delete;
  ~LoopDisk();

  // As MAJOR:MINOR.
  [[nodiscard]] const std::string& number() const { return number_; }
  [[nodiscard]] DeviceTraffic traffic() const;
  // Drops whatever has not reached the device, and fails all that follows.
  void cut_power() const;
  // Once nothing uses it. It then has nothing in the system's cache.
  void remount() const;
  // The same, and it leaves a copy of its image.
  void save_image(const std::filesystem::path& copy) const;

 private:
  void attach();
  void mount() const;
  void unmount() const;
  [[nodiscard]] std::string image_path() const;
  [[nodiscard]] std::filesystem::path log() const { return mount_point_.string() + ".disk.log"; }

  std::filesystem::path mount_point_;
  bool discards_;
  Descriptor image_;
  std::string device_;
  Descriptor loop_;
  std::string number_;
};

}  // namespace tidemark::bench
