// Chooses the segments that a pass of the cleaner empties. One whose records are going anyway is left until
// it is nearly empty, and one that keeps its waste is emptied while it is fuller: journal/cleaning.md.
#pragma once

#include "store/disk/segment_use.h"

namespace tidemark {

struct Victims {
  SegmentSet segments;
  uint64_t bytes = 0;                    // that must move
  uint64_t gained_bytes = 0;             // once they have
  Version oldest_birth = kVersionLimit;  // of the pages that need them
};

// Bare pages count as if they were compressed, so that they soon are.
inline uint64_t needed_bytes(const SegmentUse::Entry& entry) {
  return entry.bare ? entry.bytes / 4 : entry.bytes;
}

class VictimChooser {
 public:
  struct Wish {
    uint64_t gained_bytes;
    uint64_t most_bytes;         // to move
    uint64_t most_needed_bytes;  // the same, with bare pages as they will be
    double fullest;              // the share of a victim that is needed
  };

  explicit VictimChooser(FileLayout layout) : segment_bytes_(layout.segment_bytes()) {}

  // Call for each header, with its full segments. Time is counted in bytes written.
  void observe(const SegmentUse& used, const SegmentSet& full, uint64_t now);
  // From some of the segments last observed.
  [[nodiscard]] Victims choose(const SegmentUse& used, const SegmentSet& candidates, const Wish& wish) const;

 private:
  struct Sighting {
    Salt salt = 0;
    uint32_t bytes = 0;
    uint64_t when = 0;
  };

  [[nodiscard]] double cost_of_emptying(const SegmentUse::Entry& entry, const Sighting& first) const;

  uint64_t segment_bytes_;
  uint64_t now_ = 0;
  std::vector<Sighting> first_seen_;
};

}  // namespace tidemark
