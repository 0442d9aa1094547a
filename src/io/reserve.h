// A file that only holds room on a disk, to give it up for a write that must not wait until somebody frees
// some. It never fails: the write that it is for tells of a bad disk. One thread at a time.
#pragma once

#include "io/disk.h"

namespace tidemark {

class Reserve {
 public:
  Reserve(Disk& disk, Path path, uint64_t bytes) : disk_(disk), path_(std::move(path)), bytes_(bytes) {}

  // Takes as much of what it lacks as the disk has.
  void fill();
  // Gives up that much, or all that it has beyond `kept`. Returns whether that was anything.
  bool give(uint64_t bytes, uint64_t kept);

 private:
  Disk& disk_;
  const Path path_;
  const uint64_t bytes_;
  bool whole_ = false;
};

}  // namespace tidemark
