// Notices when something other than the node deletes, moves, replaces or shortens one of its files. The
// system lets a process go on writing to such a file, and all of that would be gone at the next start.
//
// It guards each file that the node opens directly in its directory, and any that it locks. It keeps them
// open, so that a deleted one can be put back. Thread-safe.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "io/descriptor.h"
#include "io/disk.h"

namespace tidemark {

class FileGuard {
 public:
  struct Identity {
    uint64_t device = 0;
    uint64_t inode = 0;
    bool operator==(const Identity&) const = default;
  };
  struct Entry {
    void grew_to(uint64_t size) {
      for (uint64_t known = least_size; known < size && !least_size.compare_exchange_weak(known, size);) {
      }
    }

    Descriptor kept;
    Identity identity;
    bool in_directory = false;
    std::atomic<uint64_t> least_size = 0;  // the node has written this much
    std::atomic<unsigned> writers = 0;     // how often the node has it open for writing
    bool seen_deleted = false;             // at the last review
  };
  using EntryPtr = std::shared_ptr<Entry>;

  // `advice` ends the error of each write that it refuses, and must outlive it.
  explicit FileGuard(const Path& directory,
                     std::string_view advice = "see `tidemark status` before you stop this node")
      : directory_((directory / "").lexically_normal().parent_path()), writers_advice_(advice) {}

  // For the owner, every half second and after the node has closed. Puts back the files that were deleted at
  // the last review too, so as not to race with the `rm`, or all if this is the last. Returns what it put
  // back.
  std::vector<Path> review(bool last);
  // Why the directory may no longer be written, and what to do. Empty while it may.
  [[nodiscard]] std::string failure() const;

  // The rest is for the disk. Each call throws kIo instead of letting the node build on a lost file.
  [[nodiscard]] bool covers(const Path& path) const;
  [[nodiscard]] bool guards(const Path& path) const;
  // Runs `open`, and guards the file from then on.
  EntryPtr open(const Path& path, bool changes, const std::function<void()>& open);
  // Runs a rename, or with an empty `to` a removal.
  void move(const Path& from, const Path& to, const std::function<void()>& move);
  void before_write(const Entry& entry);
  // What a sync has made durable counts only if the files in use are still the directory's.
  void after_sync(const Entry& entry);

 private:
  enum class Fate : uint8_t { kInPlace, kDeleted, kMoved, kReplaced, kShortened };

  static EntryPtr keep(const Path& path, bool in_directory);
  static Fate fate_of(const Path& path, const Entry& entry);
  // These need the mutex.
  Fate check(const Path& path, const Entry& entry);
  void check_files_in_use();
  void put_back_if_deleted(const Path& path);
  void require_intact() const;

  const Path directory_;
  const std::string_view writers_advice_;
  std::atomic<bool> failed_ = false;
  mutable std::mutex mutex_;
  std::map<Path, EntryPtr> entries_;
  mutable std::mutex text_mutex_;  // so that status never waits for the disk
  std::string cause_;
  std::string advice_;
};

}  // namespace tidemark
