// How a primary keeps within the room of its members' disks.
#pragma once

#include "group/switchover.h"

namespace tidemark::group {

class LeaderRoom {
 public:
  LeaderRoom(Core& core, Roster& roster, Switchover& switchover)
      : core_(core), log_(core.log), roster_(roster), switchover_(switchover) {}

  void review(bool takes_commits);
  [[nodiscard]] bool has_room_for(const Progress& to, Index index) const;
  [[nodiscard]] bool withholds_from(const Progress& other) const;
  [[nodiscard]] RoomWish wish_for(const Progress& other) const;
  // The last entry that every seat has synced.
  [[nodiscard]] Index everywhere() const;
  // The standbys for want of whose room it refuses commits, or nothing.
  [[nodiscard]] std::string short_of_room() const;
  // The members for want of whose room it takes no puts, even if none has been tried, or nothing.
  [[nodiscard]] std::vector<std::string> full_members() const;

 private:
  [[nodiscard]] uint64_t room_for(const Progress& to, Index index, bool adds) const;
  void share_wish();
  // For a commit that nothing can give way to. Returns whether room is coming all the same.
  bool hurry_short_standbys(uint64_t wanted);

  Core& core_;
  const GroupLog& log_;
  Roster& roster_;
  Switchover& switchover_;
  Instant next_move_;
  std::map<MemberId, RoomWish> wishes_;
  uint64_t most_room_ = 0;  // that a quorum has had during this wait
};

}  // namespace tidemark::group
