// The followers that the roster does not have, kept so that a node's status still shows them. Thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "base/evictions.h"
#include "fleet/context.h"
#include "status/follower_row.h"

namespace tidemark {

class Absentees {
 public:
  explicit Absentees(const FleetContext& context) : context_(context) {}

  // Its lag and last contact are as of now, and grow from here.
  void add(FollowerRow row);
  void erase(uint64_t id);
  // `gone` is told the id, and how long ago it was added.
  void erase_if(const std::function<bool(uint64_t, Duration)>& gone);
  // Those rows, and one for each absentee that they lack.
  [[nodiscard]] std::vector<FollowerRow> with(std::vector<FollowerRow> rows) const;

 private:
  struct Entry {
    FollowerRow row;
    Instant added;
  };

  const FleetContext& context_;
  mutable std::mutex mutex_;
  std::map<uint64_t, Entry> entries_;
  Evictions<Instant> evictions_;
};

}  // namespace tidemark
