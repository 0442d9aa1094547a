// The primary's side of the log, for one term: it sends entries, commits those that a quorum has synced, and
// refuses commits while it cannot.
#pragma once

#include "group/apply_pace.h"
#include "group/disk_watch.h"
#include "group/leader_room.h"
#include "group/lease.h"
#include "group/lost_ids.h"
#include "group/refill_out.h"
#include "group/throttle.h"

namespace tidemark::group {

class Leader {
 public:
  // `current_at` is as a standby's.
  Leader(Core& core, IdExchange& ids, Victory victory, const Voters& polled, Instant current_at);
  Leader(const Leader&) = delete;
  // Stops reads and commits, and ends all that waits. Only the destructor may follow.
  void resign(const Error& why);

  void tick();
  // After the log was synced or applied further.
  void advance();
  void propose(EntryPtr entry);
  // One without commits.
  void append(Entry entry);
  // Whether the answer shows entries of this term that this run never made. It must then step down.
  [[nodiscard]] bool has_double(const Appended& answer) const;
  void take(const Process& from, const Appended& answer);
  void take(const Process& from, RefillRequest request);
  // It has asked to join.
  void admit(const Process& from);
  // As Node::confirm_lead().
  void confirm(Done<void> done);
  // As Switchover::begin().
  void switch_over(const std::string& to, Done<std::string> done);

  [[nodiscard]] const Roster& roster() const { return roster_; }
  [[nodiscard]] const Lease& lease() const { return lease_; }
  [[nodiscard]] const LeaderRoom& room() const { return room_; }
  [[nodiscard]] SeatKeeper& seats() { return seats_; }
  [[nodiscard]] Switchover& switchover() { return switchover_; }
  [[nodiscard]] const Switchover& switchover() const { return switchover_; }
  [[nodiscard]] size_t kept_bytes() const { return refills_.kept_bytes(); }
  // Why it takes no commits, or nothing.
  [[nodiscard]] const std::optional<Error>& refusal() const { return refusal_; }
  // How long its oldest entry has waited for a quorum.
  [[nodiscard]] Duration longest_wait() const;
  // Whether they now take a tick longer than their round trips explain, or many queue.
  [[nodiscard]] bool commits_are_late() const;
  // The members that keep an entry from being committed for seconds, or nothing.
  [[nodiscard]] std::string laggards() const;
  // Whether it is unfit, and another member could win a term now and do better.
  [[nodiscard]] bool should_give_way() const;

 private:
  void take_commits();
  // Null if it keeps to another run of that member.
  Progress* track(const Process& from, bool answers);
  void send(Progress& to, bool even_if_empty);
  void send_to_all(bool even_if_empty);
  void send_next_part(Progress& to);
  [[nodiscard]] Duration heartbeat_for(const Progress& to) const;
  Append append_after(const Progress& to, Index previous);
  void beat_past_entries(Progress& to);
  void review_refusal();
  // As Core::unfit(), or that it is no member.
  [[nodiscard]] std::optional<Error> unfit() const;
  [[nodiscard]] std::optional<Error> no_quorum() const;
  [[nodiscard]] bool brakes();
  [[nodiscard]] bool outruns_every_heir();
  [[nodiscard]] Duration usual_wait() const;
  [[nodiscard]] bool has_standing_queue() const;
  void wait_for_those_behind();
  void review_rehearsals();
  void watch_disk();

  Core& core_;
  IdExchange& ids_;
  GroupLog& log_;
  const GroupTuning& tuning_;
  const uint64_t epoch_;
  Roster roster_;
  Lease lease_;
  SeatKeeper seats_;
  Switchover switchover_;
  LeaderRoom room_{core_, roster_, switchover_};
  LostIds lost_ids_{core_, roster_, ids_};
  RefillOut refills_{core_};
  Throttle throttle_{tuning_.silence, tuning_.tick};
  ApplyPace apply_pace_{tuning_};
  std::map<MemberId, Gain> gains_;  // of those that are behind
  bool told_of_throttle_ = false;
  DiskWatch disk_watch_{tuning_};
  std::optional<Error> refusal_;
  bool seeks_heir_ = false;
  std::deque<std::pair<Index, Instant>> undecided_;  // the log's end at some ticks
  std::deque<std::pair<Index, Instant>> unshown_;    // likewise
};

}  // namespace tidemark::group
