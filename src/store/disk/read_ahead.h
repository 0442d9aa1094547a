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
  ReadAhead(File& file, FileLayout layout) : file_(file), layout_(layout) {}

  // Notes that the record is wanted. Returns whether the file has been asked for it, as part of a larger
  // read.
  bool note(Extent record);

 private:
  // Threads may race on one, which costs only a read.
  struct Trail {
    std::atomic<uint64_t> last_end = 0;
    std::atomic<uint64_t> asked_until = 0;
    std::atomic<unsigned> length = 0;
  };

  File& file_;
  FileLayout layout_;
  std::array<Trail, 4096> trails_;  // by segment
};

}  // namespace tidemark
