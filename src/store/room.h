// Measures a store's room, for store/room_policy.h to decide by. Thread-safe.
#pragma once

#include "io/environment.h"
#include "store/ballast.h"
#include "store/disk/log.h"
#include "store/disk/page_file.h"
#include "store/room_policy.h"

namespace tidemark {

class Room {
 public:
  Room(Environment environment, Path directory, PageFile& file, const Log& log)
      : environment_(environment), directory_(std::move(directory)), file_(file), log_(log) {}

  // Asks the file system. If that cannot say, its last answer stands for a few seconds, so that a passing
  // error lets nothing in that does not fit. Then the ballast answers.
  std::optional<uint64_t> file_system_bytes();
  // Asks likewise, and returns now().bytes.
  uint64_t measure();
  // Where the file system gives no figures, holds the room to save so many pages and then to delete. Call it
  // before each change, and regularly.
  void keep_ballast(uint64_t unsaved_pages, bool write_failed = false);
  [[nodiscard]] bool needs_ballast() const { return needs_ballast_; }
  // As last measured, less what has been logged since.
  [[nodiscard]] StoreRoom now() const;
  // Whether the file system itself had little when last measured, whatever free segments there are.
  [[nodiscard]] bool little_outside() const { return little_outside_; }
  // What the cleaner could free.
  void set_waste(uint64_t bytes) { waste_ = bytes; }
  // Of a change that is made, in pages.
  void note_change(uint64_t added, uint64_t dropped);
  [[nodiscard]] Instant freed_much_at() const { return freed_much_at_; }

 private:
  Environment environment_;
  Path directory_;
  PageFile& file_;
  const Log& log_;
  Ballast ballast_{environment_, directory_};
  std::atomic<bool> needs_ballast_ = false;
  std::atomic<uint64_t> answer_ = 0;
  std::atomic<Instant> answer_stands_until_ = Instant::min();
  std::atomic<bool> little_outside_ = false;
  std::atomic<uint64_t> waste_ = 0;
  std::atomic<Instant> freed_much_at_ = Instant::min();
  std::atomic<LogOffset> full_at_ = room_in(std::nullopt);  // where the log would end with no room left
};

}  // namespace tidemark
