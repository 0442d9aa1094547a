// The room for a store that a restore is filling. Its old data is gone, so no other program may take that.
#pragma once

#include "io/disk.h"

namespace tidemark {

// It has that name only for a moment, so no kill leaves its content behind.
std::unique_ptr<File> open_nameless(Disk& disk, const Path& path);

// Whether the directory's store may be erased for a new one of that size, since the room can be held. If not,
// the new one must be built beside it. Throws kNoSpace if it would not fit there.
bool may_erase_first(Disk& disk, const Path& directory, uint64_t needed);

class HeldRoom {
 public:
  // For a data file of that size. It holds as much of that as the disk has, and nothing if `bytes` is 0.
  HeldRoom(Disk& disk, const Path& directory, uint64_t bytes);

  // Call after the store's upkeep, which may have given the room back.
  void renew();
  // Headers are files of their own. Returns whether it had anything left for one.
  bool give_to_header();
  // Gives back what the store has not used. Nothing may be writing to it.
  void release();

 private:
  uint64_t bytes_;
  std::unique_ptr<File> data_;
  std::unique_ptr<File> for_header_;
};

}  // namespace tidemark
