// The file under one body. It is made on first use, never synced, and removed by its last user.
// Thread-safe: workers append while the loop reads.
#pragma once

#include <mutex>
#include <optional>

#include "io/disk.h"

namespace tidemark {

class SpoolFile {
 public:
  SpoolFile(Disk& disk, Path path) : disk_(disk), path_(std::move(path)) {}
  SpoolFile(const SpoolFile&) = delete;
  ~SpoolFile();

  // The offset, or nothing if the disk will not take it.
  std::optional<uint64_t> append(Bytes bytes);
  [[nodiscard]] bool used();

  // The rest are for ranges that were appended. This one throws Error.
  std::string read(uint64_t offset, size_t size);
  void prefetch(uint64_t offset, uint64_t size) { file_->prefetch(offset, size); }
  void discard(uint64_t offset, uint64_t size);

 private:
  Disk& disk_;
  const Path path_;
  std::mutex mutex_;
  std::unique_ptr<File> file_;
  uint64_t size_ = 0;
};

}  // namespace tidemark
