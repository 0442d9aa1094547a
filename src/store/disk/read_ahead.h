// Turns the reads of a walk into few and large ones. Every segment is written in key order, so a walk moves
// forward through many segments at once, which the operating system takes for random reads. Thread-safe.
#pragma once

#include <array>
#include <atomic>

#include "io/disk.h"
#include "store/disk/file_layout.h"

namespace tidemark {

class ReadAhead {
 public:
  ReadAhead(File& file, FileLayout layout, uint64_t cache_bytes);

  // Notes that the record is wanted. Returns whether the file has been asked for it, as part of a larger
  // read.
  bool note(Extent record);
  // What to read for a record that is no part of a walk. After a start that is its surroundings too: they
  // were written with it, so they are often wanted soon, and the empty cache leaves the system room for them.
  Extent widen(Extent record);
  // The cache has taken this much of that room.
  void use_room(uint64_t bytes);

 private:
  // Threads may race on one, which costs only a read.
  struct Trail {
    std::atomic<uint64_t> last_end = 0;
    std::atomic<uint64_t> asked_until = 0;
    std::atomic<unsigned> length = 0;
  };

  File& file_;
  FileLayout layout_;
  std::atomic<int64_t> room_;
  std::array<Trail, 4096> trails_;  // by segment
};

}  // namespace tidemark
