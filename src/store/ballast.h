// Stands in for the figures of a file system that gives none. A file holds the room that deleting needs. When
// the disk turns out to be full, giving that up both frees the room and shows how much the store can take.
// Thread-safe, and no call fails.
#pragma once

#include <atomic>
#include <mutex>

#include "io/environment.h"

namespace tidemark {

class Ballast {
 public:
  Ballast(Environment environment, Path directory)
      : environment_(environment), directory_(std::move(directory)) {}

  void hold(uint64_t bytes, bool write_failed);
  void drop();

  // Nothing unless the disk has been found full.
  [[nodiscard]] std::optional<uint64_t> free_bytes() const;

 private:
  Environment environment_;
  Path directory_;
  std::mutex mutex_;
  std::optional<uint64_t> held_;        // unknown at first, since an earlier run may have left the file
  std::atomic<uint64_t> capacity_ = 0;  // for the store's files, if the disk was found full
  Instant next_probe_;
};

}  // namespace tidemark
