// What every member must know of the fleet in case it takes over: the followers, and the revoked tokens.
// The followers go only when something has changed, in parts so small that entries hardly wait behind one.
#pragma once

#include "fleet/source/root.h"
#include "group/parcel.h"
#include "group/roster.h"

namespace tidemark::group {

class FleetShare {
 public:
  FleetShare(Core& core, Root& root) : core_(core), root_(root) {}

  // At each tick of a primary that serves.
  void tell(const Roster& roster);
  // Ends once each standby in reach has the list's present edition, or fails after a command's patience.
  void when_told(Done<void> done);
  void take(FleetNotes notes);
  void take(const Process& from, const NotesPart& part);
  void take(const Process& from, const NotesHeld& held);
  // Those that the committed config names.
  void revoke_tokens();

 private:
  struct Copy {
    uint64_t id = 0;
    std::string text;
    std::string packed;
    uint64_t edition = 0;
  };
  // To one run, in one term.
  struct Delivery {
    Process member;
    Term term = 0;
    std::shared_ptr<const Copy> copy;
    size_t held = 0;
    size_t part_bytes = kPartBytes;
    Duration round_trip{};
    Instant sent;
    Instant next_copy;
    uint64_t edition = 0;  // of the last whole copy

    [[nodiscard]] bool under_way() const { return copy && held < copy->packed.size(); }
  };

  struct Waiter {
    Term term = 0;
    uint64_t edition = 0;
    Done<void> done;
  };

  void review_copy();
  void release_waiters(const Roster& roster);
  void send_part(Delivery& to);

  Core& core_;
  Root& root_;
  Instant next_;
  std::shared_ptr<const Copy> newest_;
  std::map<MemberId, Delivery> deliveries_;
  std::map<uint64_t, Waiter> waiters_;
  uint64_t last_waiter_ = 0;
  NotesHeld held_;
  std::string arriving_;
  size_t revoked_ = 0;  // how many of the config's names
};

}  // namespace tidemark::group
