// How proof that the group was replaced reaches every member, whichever of them a follower calls.
// A member that holds commits which the primary lacks is such proof too.
#pragma once

#include "group/core.h"

namespace tidemark::group {

class FenceRelay {
 public:
  explicit FenceRelay(Core& core) : core_(core) { note_newest(); }

  void tick();
  // The first message of a follower that is turned away.
  void overhear(const Message& first);
  // To one that leads, or may, and whose log this member does not follow.
  void show_newest(const std::string& address);
  void show_newest_to_seats();
  // What another has shown. `primary` is the one that this member hears, or null.
  void take_shown(const Fence& shown, const Contact* primary);
  // `has_other_primary` is whether this member leads, or hears one that serves and is not the sender.
  void take(Term term, const Fence& fence, bool has_other_primary);

 private:
  void note_newest();

  Core& core_;
  Instant next_;
  std::optional<SignedHeader> newest_;    // which the engine withholds once it is fenced
  std::map<std::string, Instant> shown_;  // lately, by address
};

}  // namespace tidemark::group
