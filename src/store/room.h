// The disk's room, against which the log, the commit ids and the unsaved pages all count. It keeps some back
// for the work that frees more: journal/one-room.md. Thread-safe.
#pragma once

#include "store/commit.h"
#include "store/disk/log.h"
#include "store/disk/page_file.h"

namespace tidemark {

class Room {
 public:
  Room(Disk& disk, Path directory, PageFile& file, const Log& log)
      : disk_(disk), directory_(std::move(directory)), file_(file), log_(log) {}

  // The most that it keeps back from a put.
  static uint64_t reserve(Geometry geometry);

  // Asks the file system, and returns bytes(). If that cannot say, the last answer stands.
  uint64_t measure();
  // As last measured, less what has been logged since. The data file's free segments count.
  [[nodiscard]] uint64_t bytes() const;

  // How much log makes a checkpoint due, where it has `log_bytes` now.
  [[nodiscard]] uint64_t log_allowance(uint64_t log_bytes) const;
  // What the commit ids may take, where they have `id_bytes` now.
  [[nodiscard]] uint64_t id_allowance(uint64_t id_bytes, const SegmentUse& used) const;
  enum class Use : uint8_t { kAdds, kDeletes, kFreesMuch };
  [[nodiscard]] Use use_of(const Commit& commit, uint64_t dropped_pages) const;
  // Whether a record can be logged, and so many pages then saved, with room left over that suits the use.
  [[nodiscard]] bool admits(Use use, uint64_t record_bytes, uint64_t pages) const;
  // Whether that holds for any commit.
  [[nodiscard]] bool admits_any(uint64_t record_bytes, uint64_t pages) const;

 private:
  [[nodiscard]] bool leaves(uint64_t shares, uint64_t record_bytes, uint64_t pages) const;

  Disk& disk_;
  Path directory_;
  PageFile& file_;
  const Log& log_;
  std::atomic<LogOffset> full_at_ = UINT64_MAX / 2;  // where the log would end with no room left
};

}  // namespace tidemark
