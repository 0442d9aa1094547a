// Keeps a region's faults within what its group tolerates. A seat is suspect once its machine is rolled back,
// emptied or cloned, or a takeover by force or in a pair may have passed it over. It is sound again when its
// only run is confirmed, and shows a commit that was made since.
#pragma once

#include "sim/group/region.h"

namespace tidemark::sim {

class Suspects {
 public:
  explicit Suspects(Region& region) : region_(region) {}

  // Makes it a suspect, unless that would be one too many.
  [[nodiscard]] bool admit(const Machine& machine);

  // These do nothing, and say so, where they would be beyond the tolerance.
  bool take_snapshot(const Machine& machine);
  // To one of its snapshots. It is left stopped.
  bool roll_back(Machine& machine);
  // From one of its snapshots. `fooled` are the hosts that reach it at the original's address; with none, it
  // has an address of its own.
  Machine* clone(Machine& original, const std::vector<std::string>& fooled);
  // If `keep_clone`, the original is what goes, and the clone's disk moves into its machine.
  void end_clone(Machine& original, bool keep_clone);
  void end_clones();
  // A smaller group bears fewer faults, so no other begins until it is whole again.
  void note_removal() { resizing_ = true; }
  // Whether a fault may leave a machine with another directory than its seat's: an empty one, or one from
  // before it was emptied. Earlier snapshots are forgotten.
  void allow_strangers(bool allowed);
  void note_stranger() { stranger_ = true; }
  // Whether there may have been one since the last call, so that the group may need its operator.
  [[nodiscard]] bool take_stranger() { return std::exchange(stranger_, false); }

  // Whether the operator can vouch that no other has taken over, and that this one has had no clone.
  [[nodiscard]] bool may_take_over(const Machine& machine);
  void take_over(Machine& machine, bool force, Done<void> done);
  // Whether there is none, so that --force can lose nothing.
  [[nodiscard]] bool none();

 private:
  struct Suspect {
    Version horizon = 0;        // no commit from before its last fault can have a later version
    bool from_smaller = false;  // its image is of a smaller group, which bears only one
    bool outdone = false;       // by a clone or a takeover, so that its own log may wrongly call it confirmed
  };

  struct Image {
    SimDisk disk;
    bool of_smaller = false;
  };

  Suspect& accuse(const Machine& machine);
  // Or sometimes an empty disk. For a suspect.
  const SimDisk& any_snapshot(const Machine& machine);
  void review();
  [[nodiscard]] bool is_pair() const {
    return region_.members.size() == 2 || (resizing_ && region_.members.size() == 3);
  }
  [[nodiscard]] bool sound(Machine& machine, const Suspect& suspect);

  Region& region_;
  std::map<std::string, Suspect> suspects_;
  std::map<std::string, std::deque<Image>> snapshots_;
  bool strangers_allowed_ = false;
  bool stranger_ = false;
  SimDisk empty_;
  std::map<std::string, Machine*> clones_;
  bool resizing_ = true;  // or being founded
  Machine* taking_over_ = nullptr;
  uint64_t in_life_ = 0;
  std::shared_ptr<bool> answered_;
};

}  // namespace tidemark::sim
