// What the programs that time a store on the real disk share.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "io/disk.h"
#include "store/commit.h"
#include "workload/batch.h"

namespace tidemark {

inline Commit commit_of(const workload::Batch& batch) {
  using enum Operation::Kind;
  Commit commit;
  for (size_t i = 0; i < batch.size(); ++i) {
    const auto [action, key, value] = batch[i];
    commit.add({std::array{kPut, kErase, kEraseRange}.at(static_cast<size_t>(action)), key, value});
  }
  return commit;
}

// Drops the directory's files from the system's cache. They must have been synced.
inline void evict(const Path& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const int file = ::open(entry.path().c_str(), O_RDONLY);
    TIDEMARK_CHECK(posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED) == 0 && close(file) == 0);
  }
}

}  // namespace tidemark
