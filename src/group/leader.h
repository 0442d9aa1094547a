// The primary's side of the log, for one term: it sends entries, counts who has synced them, and holds the
// lease on reads. leader_changes.cpp has the changes of members and the switchover,
// leader_ids.cpp what it does without all commit ids, and leader_room.cpp what it does about short disks.
#pragma once

#include "group/copy_out.h"
#include "group/core.h"
#include "group/disk_watch.h"
#include "group/id_exchange.h"
#include "group/throttle.h"
#include "status/group_status.h"

namespace tidemark::group {

class Leader {
 public:
  // `current_at` is as a standby's.
  Leader(Core& core, IdExchange& ids, Instant current_at);
  // Stops reads and commits, and ends all that waits. Only the destructor may follow.
  void resign(const Error& why);

  void tick();
  // After the log was synced or applied further.
  void advance();
  void propose(EntryPtr entry);
  void take(const Contact& from, const Appended& answer);
  void take(const Contact& from, const Join& join);
  void take(const Contact& from, CopyRequest request);

  // Whether a majority has answered lately.
  [[nodiscard]] bool in_touch() const;
  // Whether a majority has lately been able to sync, this member's own disk aside.
  [[nodiscard]] bool can_commit() const;
  // Whether a member that counts has lacked a committed entry for a while.
  [[nodiscard]] bool leaves_one_behind() const;
  // It has all that had been committed by then.
  [[nodiscard]] Instant current_at() const;
  // Whether it has committed and applied an entry of its own.
  [[nodiscard]] bool established() const { return core_.applied() >= opening_; }
  [[nodiscard]] size_t kept_bytes() const { return copies_.kept_bytes(); }
  // Why it takes no commits, or nothing.
  [[nodiscard]] const std::optional<Error>& refusal() const { return refusal_; }
  // The standbys for want of whose room it refuses commits, or nothing.
  [[nodiscard]] std::string short_of_room() const;
  [[nodiscard]] std::vector<GroupRow> rows() const;
  [[nodiscard]] std::vector<Contact> answering() const;
  void send_to_all(const Content& content);

  // As Node::confirm_lead().
  void confirm(Done<void> done);

  // These end once the change is committed.
  void remove(const std::string& name, Done<void> done);
  void revoke(const std::string& name, Done<void> done);
  // Puts in the log those that this member alone has learnt, as from a follower.
  void share_revocations(const std::set<std::string, std::less<>>& names);

  struct Successor {
    Contact member;
    Term term = 0;
    Done<std::string> done;
  };
  void switchover(const std::string& name, Done<std::string> done);
  [[nodiscard]] bool switching_over() const { return successor_ != nullptr; }
  // Once the successor has every entry. The caller then resigns, and tells it.
  std::optional<Successor> take_successor();
  // Whether it is unfit, and another member could win a term now and do better.
  [[nodiscard]] bool should_give_way() const;
  // The standby that is best placed to take over, of that name if one is given. Null if none is in step.
  [[nodiscard]] const Contact* heir(const std::string& name = {}) const;

 private:
  struct Progress {
    Contact member;
    Index next = 0;
    Index synced = 0;
    Index applied = 0;
    Index decided = 0;
    bool probing = true;  // for where its log agrees
    bool answered = false;
    bool fit = false;
    bool caught_up = false;  // at some time since it was last unable to sync
    std::optional<bool> could_claim;
    std::optional<Error> trouble;  // that keeps it from syncing
    uint64_t clock = 0;
    uint64_t room = UINT64_MAX;
    uint64_t counted_room = UINT64_MAX;  // toward the majority's
    Version version = 0;
    std::optional<IdReach> ids;
    Index told_shown = 0;
    Instant sent;
    Instant beaten_past;
    Instant heard;
    Instant able;      // when it last said that it can sync
    Instant promised;  // when the last stamp that came back was made

    // Whether it runs release 0.2.0, whose answers have no added fields.
    [[nodiscard]] bool older() const { return answered && !could_claim.has_value(); }
  };
  struct Change {
    std::function<void(Config&)> edit;  // may throw
    Done<void> done;
    Instant deadline;
    Index trial = 0;  // an entry that the members who would remain must sync first
    Index index = 0;  // once it is in the log
  };

  void take_commits();
  void append(Entry entry);
  void send(Progress& to, bool even_if_empty);
  Append append_after(const Progress& to, Index previous);
  // The clock, but later than the last even if that stands still.
  uint64_t next_stamp();
  void review_confirmations();
  void beat_past_entries(Progress& to);
  void review_duty();
  void review_refusal();
  // As Core::unfit(), or that it is no member.
  [[nodiscard]] std::optional<Error> unfit() const;
  [[nodiscard]] std::optional<Error> no_majority() const;
  // Why that member can sync no entries, or nothing.
  [[nodiscard]] std::optional<Error> hindrance(MemberId id) const;
  [[nodiscard]] Index synced_by(MemberId id) const;
  [[nodiscard]] Index held_by_majority() const;
  [[nodiscard]] Instant promised() const;  // by a majority
  [[nodiscard]] bool reachable(MemberId id) const;
  [[nodiscard]] bool has_backlog(Index applied, Index up_to) const;
  [[nodiscard]] bool close_behind(const Progress& progress) const;
  [[nodiscard]] bool could_succeed(const Progress& progress) const;
  void wait_for_those_behind();
  void watch_disk();
  void review_releases();

  // In leader_room.cpp.
  void review_room();
  [[nodiscard]] bool has_room_for(const Progress& to, Index index) const;
  [[nodiscard]] bool withholds_from(const Progress& other) const;
  [[nodiscard]] bool holds_up_a_commit(const Progress& other) const;

  // In leader_ids.cpp.
  void review_lost_ids();
  void review_ids();

  // In leader_changes.cpp.
  void review_changes();
  void begin_change();
  [[nodiscard]] std::optional<Config> own_change() const;
  [[nodiscard]] bool could_commit(const Config& config) const;
  [[nodiscard]] const Contact* namesake(const Contact& joiner) const;
  void choose_successor();
  void review_switchover();
  void pass_on_if_behind();

  Core& core_;
  IdExchange& ids_;
  GroupLog& log_;
  const GroupTuning& tuning_;
  const uint64_t epoch_;
  const Index opening_;
  const Instant began_ = core_.context.now();
  const Instant current_before_;
  std::map<MemberId, Progress> others_;  // those that count, and those that join
  CopyOut copies_;
  Throttle throttle_{tuning_.silence};
  bool told_of_throttle_ = false;
  DiskWatch disk_watch_{tuning_};
  std::optional<Error> refusal_;
  Instant last_stamp_;
  std::deque<std::pair<Instant, Done<void>>> confirmations_;  // each needs a later stamp to come back
  Instant asked_after_;                                       // every member has been sent a later stamp
  bool seeks_heir_ = false;
  Instant next_move_for_room_;
  // How far it had committed at two recent times, the earlier first.
  std::array<Index, 2> committed_before_{};
  Instant next_sample_;
  Instant ids_hoped_for_ = began_;
  std::shared_ptr<bool> giving_up_ids_;
  Instant next_empty_commit_;
  std::deque<Change> changes_;
  size_t revocations_shared_ = 0;
  std::shared_ptr<Successor>
      successor_;  // its id is 0 until it is chosen, and its term until that is claimed
  Instant switch_by_;
};

}  // namespace tidemark::group
