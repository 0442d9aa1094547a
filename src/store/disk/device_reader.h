// Reads a file past the operating system's cache, for one thread and a short while. Records that lie close
// together come from one read, since a cheap disk has few operations to spare.
#pragma once

#include <deque>

#include "io/disk.h"
#include "store/disk/file_layout.h"

namespace tidemark {

class DeviceReader {
 public:
  DeviceReader(File& file, uint64_t window_bytes) : file_(file), window_bytes_(window_bytes) {}

  // The bytes may be older than the last write there, and are fewer at the end of the file.
  Bytes read(Extent extent) {
    for (const auto& [offset, bytes] : windows_) {
      if (offset <= extent.offset && extent.end() <= offset + bytes.size())
        return Bytes(bytes).substr(extent.offset - offset, extent.size);
    }
    ++reads_;
    std::string bytes(std::max(window_bytes_, extent.size), '\0');
    bytes.resize(file_.read_from_device(extent.offset, bytes));
    if (windows_.size() == kMostWindows) windows_.pop_back();
    return Bytes(windows_.emplace_front(extent.offset, std::move(bytes)).second).substr(0, extent.size);
  }
  [[nodiscard]] uint64_t reads() const { return reads_; }

 private:
  static constexpr size_t kMostWindows = 64;

  File& file_;
  uint64_t window_bytes_;
  std::deque<std::pair<uint64_t, std::string>> windows_;  // newest first
  uint64_t reads_ = 0;
};

}  // namespace tidemark
