// How a member that hears no primary finds its group, and how one without a log learns which that is.
#pragma once

#include "group/core.h"

namespace tidemark::group {

class Joining {
 public:
  explicit Joining(Core& core) : core_(core) {}

  // At each tick, while it hears no primary that has a quorum. `called` is whether it hears one that has
  // none.
  void seek_primary(bool called);
  // One that has a log looks for a member here. A coordinator that was put back may not list it.
  void note_lead(const Process& from, uint64_t group);
  void take(uint64_t group, const Seating& seating);
  // For a caller without a log. Returns whether it has the right group and a usable id already, and else
  // tells it.
  [[nodiscard]] bool seat(const Process& from, uint64_t group, const Join& join, bool leads);

 private:
  Core& core_;
  Instant next_join_;
  std::string lead_;  // that one's address
  Place seated_by_;
};

}  // namespace tidemark::group
