// Turns the reads of a walk into few and large ones. Every segment is written in key order, so a walk moves
// forward through many segments at once, which the operating system takes for random reads. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "store/disk/file_layout.h"

namespace tidemark {

class ReadAhead {
 public:
  ReadAhead(FileLayout layout, uint64_t cache_bytes);

  // Notes that the record is wanted. If it is part of a walk, returns the window that the caller is to ask
  // the file for, which is empty if that has been done.
  std::optional<Extent> note(Extent record);
  // What to read for a record that is no part of a walk. After a start that is its surroundings too: they
  // were written with it, so they are often wanted soon, and the empty cache leaves the system room for them.
  // Those of pages with pointers lie together, and a start needs a good part of them all.
  Extent widen(Extent record, bool has_pointers = false);
  // A record that was asked for ahead needs neither of those again when it is read. It may be forgotten.
  void note_asked(Extent record) { asked_slot(record).store(record.offset, std::memory_order_relaxed); }
  bool was_asked(Extent record) {
    return asked_slot(record).load(std::memory_order_relaxed) == record.offset;
  }
  // The cache has taken this much of that room.
  void use_room(uint64_t bytes);

 private:
  // Threads may race on one, which costs only a read.
  struct Trail {
    std::atomic<uint64_t> last_end = 0;
    std::atomic<uint64_t> asked_until = 0;
    std::atomic<uint64_t> bytes_asked_then = 0;
    std::atomic<unsigned> window = 0;
    std::atomic<unsigned> length = 0;
  };

  std::atomic<uint64_t>& asked_slot(Extent record) { return asked_.at(record.offset % asked_.size()); }

  FileLayout layout_;
  std::atomic<int64_t> room_;
  std::atomic<uint64_t> bytes_asked_ = 0;  // in windows
  std::array<Trail, 4096> trails_;         // by segment
  std::array<std::atomic<uint64_t>, 16381> asked_{};
};

}  // namespace tidemark
