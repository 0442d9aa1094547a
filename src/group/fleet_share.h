// What every member must know of the fleet in case it takes over: the followers, and the revoked tokens.
// The followers go only when something has changed, in parts so small that entries hardly wait behind one.
#pragma once

#include "fleet/source/root.h"
#include "group/parcel.h"
#include "group/seat_keeper.h"

namespace tidemark::group {

class FleetShare {
 public:
  FleetShare(Core& core, Root& root) : core_(core), root_(root) {}

  // At each tick of a primary that serves.
  void tell(const Roster& roster);
  // As Node::forget_follower(). It goes into the log too, since a standby may take over with an older list.
  void forget(std::string_view name_or_id, SeatKeeper& seats, Done<void> done);
  // On becoming the primary, before its list gets a new edition.
  void catch_up_on_forgettings();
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

  void review_copy();
  [[nodiscard]] uint64_t edition_everywhere() const;
  void send_part(Delivery& to);

  Core& core_;
  Root& root_;
  Instant next_;
  std::shared_ptr<const Copy> newest_;
  std::map<MemberId, Delivery> deliveries_;
  NotesHeld held_;
  std::string arriving_;
  size_t revoked_ = 0;  // how many of the config's names
};

}  // namespace tidemark::group
