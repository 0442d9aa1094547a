// What a primary knows of the others in its term. It tracks one run of each, and answers every question of
// the kind "has a quorum...?".
#pragma once

#include "group/brake.h"
#include "group/core.h"

namespace tidemark::group {

// Of the run that is tracked.
struct Progress {
  Process member;  // whose run is 0 until one is heard
  Index next = 0;
  Index synced = 0;
  Index applied = 0;
  Index most_synced = 0;  // by any run of its seat; 0 until one that counts has answered
  bool probing = true;    // for where its log agrees
  bool answered = false;
  bool fit = false;
  bool caught_up = false;  // at some time since it was last unable to sync
  bool could_claim = false;
  bool thin = false;             // entries to it were lost, and its answers have been late ever since
  ParcelPlace parcel;            // as in Appended
  std::deque<ParcelPart> parts;  // still to send, of the entries before `next`
  std::optional<Error> trouble;  // that keeps it from syncing
  uint64_t clock = 0;
  RoomOffer room;
  uint64_t counted_room = UINT64_MAX;  // toward the quorum's
  Version version = 0;
  uint64_t restore_id = 0;
  std::optional<IdReach> ids;
  Index told_shown = 0;
  Instant tracked_since;
  Instant sent;
  Instant beaten_past;
  Instant heard;
  Instant able;                        // when a run of its seat last said that it can sync, plus our stalls
  Instant promised;                    // when the last stamp that came back was made
  std::optional<Duration> round_trip;  // the shortest
  Brake brake;
};

class Roster {
 public:
  // `polled` are the runs that elected this member.
  Roster(Core& core, const Voters& polled, bool alone);

  // The term's first entry.
  [[nodiscard]] Index opening() const { return opening_; }
  [[nodiscard]] Instant began() const { return began_; }
  // Whether it has committed and applied an entry of its own.
  [[nodiscard]] bool established() const { return core_.applied() >= opening_; }

  // Those with seats, and those that join.
  [[nodiscard]] std::map<MemberId, Progress>& others() { return others_; }
  [[nodiscard]] const std::map<MemberId, Progress>& others() const { return others_; }
  // Null unless that very run is tracked.
  [[nodiscard]] Progress* tracked(const Process& process);
  // Whether to track it in place of another run. `answers` is whether it has shown that it hears this member.
  [[nodiscard]] bool prefers(const Process& process, bool answers) const;
  // The caller must append an entry next.
  Progress& turn_to(const Process& process);
  void forget_those_gone();
  // At each tick. While this member's loop stood still it asked nothing, so that time is no other's silence.
  void excuse_own_stall();

  // Whether it commits without the others.
  [[nodiscard]] bool alone() const { return alone_ == Alone::kYes; }
  // It will, once the coordinator has recorded its opening entry.
  [[nodiscard]] bool awaits_record() const { return alone_ == Alone::kOnceRecorded; }
  [[nodiscard]] bool goes_alone() const { return alone() || awaits_record(); }
  void review_alone();

  // The highest value that a quorum has, or nothing. `value_of` takes a MemberId, and gives an optional.
  // This is for what members could do. What they have done is in held() and promised().
  template <class ValueOf>
  [[nodiscard]] auto by_quorum(const ValueOf& value_of, const Config& config) const {
    return is_alone_in(config) ? value_of(core_.self.id) : quorum_has(config, word_of(value_of));
  }
  template <class ValueOf>
  [[nodiscard]] auto by_quorum(const ValueOf& value_of) const {
    return by_quorum(value_of, log_.config());
  }
  // The last entry that a quorum has synced.
  [[nodiscard]] Index held(const Config& config) const;
  // The same, without a full house.
  [[nodiscard]] Index held_by_confirmed(const Config& config) const;
  // When the last stamp was made that a quorum has sent back.
  [[nodiscard]] Instant promised() const;
  // Whether a quorum has answered lately.
  [[nodiscard]] bool in_touch() const { return lately(&Progress::heard); }
  // Whether a quorum has lately been able to sync, this member's own disk aside.
  [[nodiscard]] bool can_commit() const { return lately(&Progress::able); }
  [[nodiscard]] bool has_answered_since(Instant time) const;
  [[nodiscard]] bool could_commit(const Config& config) const;
  // Whether the term cannot open, or a seat be confirmed, until that member has synced the few entries that
  // it lacks. It then must, even on a full disk.
  [[nodiscard]] bool waits_for(MemberId id) const;
  // Whether it has no room for what it lacks, even with the room that it has set aside.
  [[nodiscard]] bool outgrown(const Progress& other) const;
  // Whether its disk would soon stop puts for which this member has room.
  [[nodiscard]] bool cramped(const Progress& other) const;
  // Whether a quorum could vote if this member stepped down.
  [[nodiscard]] bool could_elect() const;

  [[nodiscard]] const Process& process(MemberId id) const;
  // Whether its run is confirmed, that is committed, and nothing suggests that another has taken its place.
  [[nodiscard]] bool confirmed(MemberId id) const;
  // Whether it has answered nothing that was sent within the time of a promise.
  [[nodiscard]] bool late(const Progress& other) const;
  [[nodiscard]] bool reachable(MemberId id) const;
  // Why that member can sync no entries, or nothing.
  [[nodiscard]] std::optional<Error> hindrance(MemberId id) const;
  // The entry that is being applied does not count, since it may be of any size.
  [[nodiscard]] bool has_backlog(Index applied, Index up_to) const;
  // Whether commits would hardly have to wait for it.
  [[nodiscard]] bool close_behind(const Progress& other) const;
  [[nodiscard]] bool could_succeed(const Progress& other) const;

  [[nodiscard]] std::vector<Contact> answering() const;
  [[nodiscard]] std::vector<GroupRow> rows() const;

 private:
  enum class Alone : uint8_t { kNo, kOnceRecorded, kYes };

  template <class ValueOf>
  [[nodiscard]] auto word_of(const ValueOf& value_of) const {
    return [this, &value_of](MemberId id) {
      const auto value = value_of(id);
      using Said = Word<typename decltype(value)::value_type>;
      return value && process(id).run != 0 ? Said{&process(id), *value} : Said();
    };
  }
  template <class T>
  [[nodiscard]] T proven(const Config& config, T own, T Progress::* field, Index house_from) const;
  [[nodiscard]] bool is_alone_in(const Config& config) const {
    return alone() && !config.is_majority(config.count(Seat::kConfirmed));
  }
  // Whether another directory answers in the name of that seat.
  [[nodiscard]] bool is_being_replaced(MemberId id) const;
  [[nodiscard]] bool may_have_restarted(const Progress& other) const;
  [[nodiscard]] bool lately(Instant Progress::* field) const;
  [[nodiscard]] bool is_recent(const Progress& other, Instant time) const;

  Core& core_;
  const GroupLog& log_;
  const GroupTuning& tuning_;
  const Index opening_;
  const Instant began_;
  Instant ticked_ = began_;
  std::map<MemberId, Progress> others_;
  // It was appended while all the tracked runs were there. Answers from before it could add up to a full
  // house whose runs never were at one time.
  Index house_from_;
  Alone alone_;  // in memory only, since a snapshot of it would make a second primary
};

}  // namespace tidemark::group
