// What a member has in every role: its log, its way to the others, and how far the log is committed and
// applied.
#pragma once

#include <set>

#include "group/callers.h"
#include "group/lookback.h"
#include "group/member_engine.h"
#include "group/peers.h"
#include "group/quorum.h"
#include "group/recollection.h"
#include "group/registry.h"

namespace tidemark::group {

class Core {
 public:
  struct Events {
    std::function<void(GroupMessage&)> received;
    std::function<void()> synced;
  };

  Core(const GroupContext& context, MemberEngine& engine, Coordinator* coordinator, Contact self,
       Events events);

  const GroupContext& context;
  MemberEngine& engine;
  GroupLog log;
  Callers callers{context, log};
  Peers peers;
  std::optional<Registry> registry;  // if there is a coordinator
  Process self;
  Recollection recollection{log, self};
  // Whether that run has saved all the slices that this member has.
  std::function<bool(const Process&)> has_slices;
  const std::string asked_name = self.name;  // by its operator

  // Says nothing while a promise has yet to reach the disk.
  void send(const std::string& address, Content content, Route route = Route::kMain);
  // For a repeated request, which `asked` describes. `sent_for` is the attempt for which the piece last went.
  void send_piece_again(const std::string& address, const auto& piece, AlreadySent asked,
                        uint64_t& sent_for) {
    const bool lost = asked.attempt > sent_for;
    sent_for = std::max(sent_for, asked.attempt);
    send(address, lost ? Content(piece) : Content(asked), Route::kSide);
  }
  // The usual wait for another member, or longer if disks like this one's need that for a term or a vote.
  [[nodiscard]] Duration allow_for_disks(Duration usual) const;
  void send_to_seats(const Content& content);
  // Where the config has the others, and where each was last heard.
  [[nodiscard]] std::set<std::string> addresses_of_seats() const;
  void note(const Process& member);
  // Of any run of that seat, or else when this process began.
  [[nodiscard]] Instant last_heard(MemberId id) const {
    return heard_.contains(id) ? heard_.at(id).second : began_;
  }
  // With this member.
  [[nodiscard]] Voters heard_lately() const;

  // That member has, or once had, the commits up to there.
  void hear_of_version(const Process& from, Version version);
  // As Callers::witness_of_more(), but however long ago it was heard.
  [[nodiscard]] const Process* witness_of_more() const;
  // A signed version past its log, which would fence it if it led, or 0.
  [[nodiscard]] Version proven_beyond() const {
    return lacks(engine.highest_unjudged()) ? engine.highest_unjudged() : 0;
  }
  // As Callers::unaccounted(), or none if this run is confirmed, and so has not gone back.
  [[nodiscard]] std::vector<std::string> unaccounted(Place end) const;

  // For a member that has no log.
  void take_seat(uint64_t group, MemberId seat);
  // Its primary commits without it, which its log may not say for a long time.
  void note_passed_over();
  // After its log has changed.
  void review_memory();
  // Whether that is committed too.
  [[nodiscard]] bool is_confirmed(const Process& process) const;
  // Whether a takeover there would need nobody else, not even the coordinator.
  [[nodiscard]] bool could_go_alone_unseen(const Member& member) const;
  [[nodiscard]] GroupRow row_of(const Process& process) const;

  // The next, for that member, whose log must end as this one's does. `done` may be called at once.
  void claim_term(const Contact& primary, Done<Term> done);
  [[nodiscard]] std::string coordinator_trouble() const { return registry ? registry->trouble() : ""; }
  // What the coordinator should hold if this were the primary.
  [[nodiscard]] GroupRecord record_for(const Contact& primary) const;

  [[nodiscard]] Index committed() const { return committed_; }
  // Committed, though perhaps not to be applied yet.
  [[nodiscard]] Index decided() const { return std::max(decided_, committed_); }
  void note_decided(Index index) { decided_ = std::max(decided_, index); }
  [[nodiscard]] Place committed_place() const;
  [[nodiscard]] const Config& decided_config() const { return log.config_at(committed_place().index); }
  [[nodiscard]] Version logged_version() const { return log.version_at(log.last()); }
  // It may lag a little.
  [[nodiscard]] Version stored_version() const;
  // When that was made, by the wall clocks. Those are no proof of being in step, so it is never that recent.
  [[nodiscard]] Instant stored_at() const;
  // The last entry that it has heard to be committed, even if it has no log.
  [[nodiscard]] Place heard_committed() const { return std::max(recorded(), heard_committed_); }
  void hear_committed(Place place) { heard_committed_ = std::max(heard_committed_, place); }
  // Whether a log that ends there, with that version, has every commit that this member knows of.
  [[nodiscard]] bool is_complete(Place end, Version version) const {
    return end >= heard_committed() && version >= stored_version();
  }
  [[nodiscard]] bool lacks_commits() const { return !is_complete(log_end(), logged_version()); }
  [[nodiscard]] Place log_end() const { return {log.term_at(log.last()), log.last()}; }
  // What the coordinator last said that this group had committed.
  [[nodiscard]] Place recorded() const {
    return registry ? registry->record().committed_by(log.state().group) : Place();
  }
  // And readable.
  [[nodiscard]] Index applied() const { return applied_; }
  // Entries are applied once this member has synced them, so that its store is never ahead of its log.
  void commit(Index index);
  void note_applied(Index index);
  // A refill has brought the store there.
  void move_to(const Base& base);
  void tick();
  // It is unfit until the log's write ends.
  void note_hung() { hung_at_ = log.synced(); }
  // Its primary has long had no room to send it the next entry.
  void note_starved(bool starved) { starved_ = starved; }
  [[nodiscard]] bool starved() const { return starved_; }
  // Whether it has yet to apply what was committed seconds ago.
  [[nodiscard]] bool applies_late() const { return applied_ < committed_before_.then(); }
  // Seconds ago.
  [[nodiscard]] Index applied_before() const { return applied_before_.then(); }
  // That member's log and this one's differ within one term.
  void note_rival(const std::string& name) { rival_ = {name, context.now()}; }
  // Of late, or nothing.
  [[nodiscard]] std::string rival() const {
    return context.now() - rival_.second < context.tuning.patience ? rival_.first : "";
  }
  // A rival's entries are committed. They share this log's epoch, so no signed version may show it.
  void fence_by_rival(const std::string& name);
  // Why it must serve nothing, or nothing.
  [[nodiscard]] std::string fence() const { return rivals_fence_.empty() ? engine.fence() : rivals_fence_; }
  // Entries wait for a refill that waits for the primary, which is no sign of a bad disk.
  void excuse_applier() { progressed_ = context.now(); }
  // Why it can make no entry durable, or nothing.
  [[nodiscard]] std::optional<Error> cannot_sync() const;
  // Why it should not be the primary, or nothing.
  [[nodiscard]] std::optional<Error> unfit() const;

 private:
  struct More {
    Process holder;
    Version version = 0;
    Index heard_at = 0;  // the log's end
  };

  // Whether its log shows that it does not have that version.
  [[nodiscard]] bool lacks(Version version) const;
  [[nodiscard]] bool recalls_more() const;

  More more_;
  std::map<MemberId, std::pair<Process, Instant>> heard_;
  const Instant began_ = context.now();
  Index committed_;
  Index decided_ = 0;
  Place heard_committed_;
  Index handed_;  // to the applier
  Index applied_;
  Instant progressed_;
  Lookback committed_before_{2 * context.tuning.silence};
  Lookback applied_before_{2 * context.tuning.silence};
  std::optional<uint64_t> reads_so_far_;  // at the last tick, if the applier was at work
  std::optional<Index> hung_at_;
  bool starved_ = false;
  std::pair<std::string, Instant> rival_;
  std::string rivals_fence_;
  Index synced_before_ = 0;
  Duration unsynced_for_{};  // in ticks, so that a frozen process does not blame its disk
};

}  // namespace tidemark::group
