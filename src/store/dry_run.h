#pragma once

#include <string>
#include <vector>

#include "store/commit.h"

namespace tidemark {

// What commits would do to the tip.
struct DryRun {
  std::vector<CommitResult> results;
  std::string record;  // empty if they change nothing
  Version version = 0;
  uint64_t most_bytes = 0;  // that making them can take of a disk
};

// What else a rehearsal must fit in, beside the store's own room, and how far it must go.
struct RoomLimit {
  uint64_t elsewhere = UINT64_MAX;  // the room of another store that will make the commits
  uint64_t taken = 0;               // DryRun::most_bytes of the records ahead
  bool every_edit = false;          // so that it meets any damaged page that making the commits would
};

}  // namespace tidemark
