// Tells when a primary's own disk is a reason to give up its place. Only the standbys can show that: work
// that is long, or a disk that all members share, would hold up any other primary as well.
#pragma once

#include "group/entry.h"
#include "group/tuning.h"

namespace tidemark::group {

// How many times the usual limit a write of so many bytes may take.
constexpr int allowance_for(uint64_t bytes) { return static_cast<int>(1 + (bytes >> 24)); }

class DiskWatch {
 public:
  struct Reading {
    bool busy = false;  // the store has work
    Index applied = 0;
    Index synced = 0;  // by the primary
    Index held = 0;    // by a majority, with or without it
    Index last = 0;
    uint64_t unsynced_bytes = 0;
  };
  enum class Verdict : uint8_t {
    kNone,
    kProbe,  // commits stand still, and there is no write by which to compare the disks
    kHung,   // commits stand still, and its disk owes a write that a majority has long made
  };

  explicit DiskWatch(const GroupTuning& tuning) : tuning_(tuning) {}
  // Once in each tick. It counts those and not the time, so that a frozen process does not blame its disk.
  Verdict take(const Reading& now);

 private:
  const GroupTuning& tuning_;
  Reading before_;
  Duration stalled_{};
  Duration outrun_{};
};

}  // namespace tidemark::group
