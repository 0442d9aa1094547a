// Which commit ids a store has in memory.
#pragma once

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

  // Whether it would gain by the ids of a store that has them all from that version on.
  [[nodiscard]] bool lacks_before(Version version) const { return !full && since > version; }

  static auto fields(auto& v) { return std::tie(v.since, v.tip, v.full, v.gains); }
};

struct HeldIds {
  IdReach reach;
  std::vector<std::string> records;  // as they are saved, oldest first
};

}  // namespace tidemark
