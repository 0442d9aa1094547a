// The file under one body. It is made on first use, never synced, and removed by its last user.
// Thread-safe: workers append while the loop reads.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "fleet/source/charge.h"
#include "io/disk.h"

namespace tidemark {

class SpoolFile {
 public:
  // The account is for what was discarded and the file system would not take back.
  SpoolFile(Disk& disk, Path path, Account unreturned = {})
      : disk_(disk), path_(std::move(path)), unreturned_(std::move(unreturned)) {}
  SpoolFile(const SpoolFile&) = delete;
  ~SpoolFile();

  // The offset, or nothing if the disk will not take it.
  std::optional<uint64_t> append(Bytes bytes);
  [[nodiscard]] bool used();
  [[nodiscard]] uint64_t unreturned_bytes() const { return unreturned_.bytes(); }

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
  std::map<uint64_t, uint64_t> kept_;  // the start and end of each range that has not been discarded
  Charge unreturned_;
};

}  // namespace tidemark
