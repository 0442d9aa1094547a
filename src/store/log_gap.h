#pragma once

#include <string>
#include <vector>

#include "store/snapshot.h"

namespace tidemark {

// What keeps replay from the end of the log: records that cannot be read, or a page that one of them needs.
struct LogGap {
  std::string cause;
  bool torn = false;  // a power loss can have left it, in records that nobody was told of
  // Sound records follow, and can be replayed on a tree of this version or a later one. 0 if none do.
  Version resumes_after = 0;
  bool hole = false;                // bytes that cannot be read lie before those records
  Version unbroken_until = 0;       // the version that they reach with no further hole or label
  uint64_t most_versions = 0;       // that a torn tail can hold
  bool unreadable = false;          // the disk refuses to read some of what follows
  bool read_failed = false;         // that stopped the replay, so another may get further
  bool records_follow = false;      // sound ones, of any kind
  std::vector<Label> later_labels;  // in the sound records that follow
};

}  // namespace tidemark
