// A primary's right to answer reads. It rests on stamps that a quorum has sent back.
#pragma once

#include "group/roster.h"

namespace tidemark::group {

class Lease {
 public:
  // `current_at` is as a standby's.
  Lease(Core& core, const Roster& roster, Instant current_at)
      : core_(core), roster_(roster), current_before_(current_at) {}

  // The clock, but later than the last even if that stands still. Without a quorum it is 0, which asks for no
  // promise, or those that still hear this member could never replace it.
  uint64_t next_stamp();
  // As Node::confirm_lead().
  void confirm(Done<void> done);
  // Returns whether every member must be sent a stamp now.
  [[nodiscard]] bool review();
  // While its term cannot open for want of room, it answers reads as a standby, which needs no lease.
  void show_without();
  // Stops reads, and ends all that waits.
  void end();

  // Whether it is a pair's primary that has for seconds been unable to show that it leads. It then serves as
  // a standby does, and still feeds followers.
  [[nodiscard]] bool stands_back() const;
  // It has all that had been committed by then.
  [[nodiscard]] Instant current_at() const;

 private:
  struct Confirmation {
    Instant after;  // a later stamp must come back
    Done<void> done;
  };

  [[nodiscard]] bool is_of_a_pair() const { return core_.log.config().is_pair(); }
  [[nodiscard]] bool shows_every_commit() const;
  void renew(Instant promised);

  Core& core_;
  const Roster& roster_;
  Instant current_before_;
  Instant until_;
  Instant stands_back_at_;
  Instant last_stamp_;
  std::deque<Confirmation> confirmations_;
  Instant asked_after_;  // every member has been sent a later stamp
};

}  // namespace tidemark::group
