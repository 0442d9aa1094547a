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

  // What it keeps back from a put.
  [[nodiscard]] uint64_t reserve() const;
  // What the cleaner could free.
  void set_waste(uint64_t bytes) { waste_ = bytes; }

  // Asks the file system, and returns bytes(). If that cannot say, the last answer stands.
  uint64_t measure();
  // As last measured, less what has been logged since. The data file's free segments count.
  [[nodiscard]] uint64_t bytes() const;

  // Whether the file system itself had little when last asked, whatever free segments there are.
  [[nodiscard]] bool little_outside() const { return little_outside_; }

  // How much log makes a checkpoint due, where it has `log_bytes` now.
  [[nodiscard]] uint64_t log_allowance(uint64_t log_bytes) const;
  // What the commit ids may take, where they have `id_bytes` now.
  [[nodiscard]] uint64_t id_allowance(uint64_t id_bytes, const SegmentUse& used) const;
  enum class Use : uint8_t { kAdds, kDeletes, kFreesMuch };
  [[nodiscard]] Use use_of(const Commit& commit, uint64_t dropped_pages) const;
  // Whether a record can be logged, and so many pages then saved, with room left over that suits the use.
  [[nodiscard]] bool admits(Use use, uint64_t record_bytes, uint64_t pages) const;
  // With less than this in room and waste together, it never does.
  [[nodiscard]] uint64_t least_for(Use use, uint64_t record_bytes, uint64_t pages) const;
  // Whether it admits any commit of that size.
  [[nodiscard]] bool admits_any(uint64_t record_bytes, uint64_t pages) const;
  // Whether the checkpoint and the cleaner would have all the room that they need after that.
  [[nodiscard]] bool has_working_room(uint64_t record_bytes, uint64_t pages) const;
  // What a staged tree must leave that adds and drops so many pages.
  [[nodiscard]] uint64_t left_by_tree(uint64_t added, uint64_t dropped) const;

  // What emptying one segment may take for the parents of its pages.
  [[nodiscard]] uint64_t for_parents() const;
  // How many more pages the cleaner may write or make, and be sure of the checkpoint that saves them.
  [[nodiscard]] uint64_t pages_for_cleaner(uint64_t unsaved_pages) const;

 private:
  // What the parents of so many pages take, if those lie all over the tree.
  [[nodiscard]] uint64_t parent_bytes(uint64_t pages) const;
  [[nodiscard]] uint64_t share() const;
  [[nodiscard]] uint64_t left_by(Use use) const;
  [[nodiscard]] uint64_t for_headers() const;
  [[nodiscard]] bool is_much(uint64_t dropped_pages) const;
  [[nodiscard]] bool leaves(uint64_t left, uint64_t record_bytes, uint64_t pages) const;

  Disk& disk_;
  Path directory_;
  PageFile& file_;
  const Log& log_;
  std::atomic<bool> little_outside_ = false;
  std::atomic<uint64_t> waste_ = 0;
  std::atomic<LogOffset> full_at_ = UINT64_MAX / 2;  // where the log would end with no room left
};

}  // namespace tidemark
