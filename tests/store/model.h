// A store's keys and values as a map, to compare with.
#pragma once

#include <map>

#include "store/commit.h"
#include "store/snapshot.h"

namespace tidemark {

using Model = std::map<std::string, std::string>;

inline Model contents(const Snapshot& snapshot, const KeyRange& range = {}) {
  Model found;
  snapshot.scan(range, Direction::kForward,
                [&](Bytes key, Bytes value) { return found.emplace(key, value).second; });
  return found;
}

inline Commit put(Bytes key, Bytes value) {
  Commit commit;
  commit.put(key, value);
  return commit;
}

}  // namespace tidemark
