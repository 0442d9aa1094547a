// Which commit ids a store has in memory.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "page/ref.h"

namespace tidemark {

struct IdReach {
  Version since = 0;  // as CommitIds::complete_since()
  Version tip = 0;
  bool full = false;   // it has as many as it ever keeps
  uint64_t gains = 0;  // merges in this run that brought ids, but could not lower `since`

  static auto fields(auto& v) { return std::tie(v.since, v.tip, v.full, v.gains); }
};

// How far the ids in memory have been read, in steps between which commits go on.
struct IdCursor {
  std::optional<uint64_t> edition;  // of the window; nothing before the first step
  IdReach reach;                    // of what the steps have given
  // Slots go by their numbers.
  uint64_t first = 0;
  uint64_t next = 0;
  size_t next_bucket = 0;
  std::vector<uint32_t> buckets;  // of each slot from the first
};

struct HeldIds {
  IdReach reach;
  std::vector<std::string> records;  // as they are saved, oldest first
};

}  // namespace tidemark
