// What has changed in a range since an earlier version, from births and stamps alone. Nothing of the earlier
// version is needed, so deleted keys are known only by the gaps that they left.
#pragma once

#include <vector>

#include "store/snapshot.h"

namespace tidemark {

struct ChangesQuery {
  Version since = 0;  // on the snapshot's history, or 0 for an empty database
  KeyRange range;
  uint64_t limit = UINT64_MAX;
  size_t most_bytes = SIZE_MAX;  // the change that reaches this is the last
};

struct Change {
  enum class Kind : uint8_t { kPut, kEraseRange };
  Kind kind;
  std::string key;    // or a range's start
  std::string value;  // or a range's end
};

struct Changes {
  // Applied in order to the range as it was, up to `next`, they give it as it is. Some ranges held no key.
  std::vector<Change> list;
  std::optional<std::string> next;  // where the rest begins, if a limit was reached
};

// Calls `before` with the size of each change, before it reads or copies any of it.
Changes list_changes(const Snapshot& snapshot, const ChangesQuery& query, Access access,
                     const BeforeValue& before = {});

// Whether the list would not be empty. It reads no value.
bool has_changes(const Snapshot& snapshot, Version since, const KeyRange& range, Access access);

}  // namespace tidemark
