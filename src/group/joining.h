// How a member that hears no primary finds its group, and how one without a log comes by a seat: it takes
// that of its name or address, as a run that holds nothing.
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
  // For a caller without a log. Returns whether it has the right group and seat already, and else tells it.
  [[nodiscard]] bool seat(const Process& from, uint64_t group, const Join& join, bool leads);
  void take(const Process& from, Farewell /*farewell*/) { ended_[from.id] = from.run; }

 private:
  [[nodiscard]] bool may_still_go_alone(const Member& member) const;

  Core& core_;
  Instant next_join_;
  std::string lead_;  // that one's address
  Place seated_by_;
  std::map<MemberId, RunId> ended_;
};

}  // namespace tidemark::group
