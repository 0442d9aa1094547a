// What a member has in every role: its log, its way to the others, and how far the log is committed and
// applied.
#pragma once

#include <set>

#include "group/group_log.h"
#include "group/member_engine.h"
#include "group/peers.h"
#include "group/registry.h"

namespace tidemark::group {

class Core {
 public:
  struct Events {
    std::function<void(GroupMessage&)> received;
    std::function<void()> synced;
  };

  Core(const GroupContext& context, MemberEngine& engine, Coordinator& coordinator, Contact self,
       Events events);

  const GroupContext& context;
  MemberEngine& engine;
  GroupLog log;
  Peers peers;
  Registry registry;
  Contact self;
  std::set<MemberId> upgraded;  // those that it has heard, and that run a later release than 0.2.0

  // Says nothing while a promise has yet to reach the disk.
  void send(const std::string& address, Content content, Route route = Route::kMain);
  // As it last described itself, which may be newer than a config.
  [[nodiscard]] const Contact& latest(const Contact& member) const;
  void note(const Contact& member);
  // What the coordinator should hold if this were the primary.
  [[nodiscard]] GroupRecord record_for(const Contact& primary) const;

  [[nodiscard]] Index committed() const { return committed_; }
  // Committed, though perhaps not to be applied yet.
  [[nodiscard]] Index decided() const { return std::max(decided_, committed_); }
  void note_decided(Index index) { decided_ = std::max(decided_, index); }
  [[nodiscard]] Place committed_place() const;
  [[nodiscard]] Place log_end() const { return {log.term_at(log.last()), log.last()}; }
  // What the coordinator last said that this group had committed.
  [[nodiscard]] Place recorded() const { return registry.record().committed_by(log.state().group); }
  // And readable.
  [[nodiscard]] Index applied() const { return applied_; }
  // Entries are applied once this member has synced them, so that its store is never ahead of its log.
  void commit(Index index);
  void note_applied(Index index);
  // A copy has brought the store there.
  void move_to(const Base& base);
  void tick();
  // It is unfit until the log's write ends.
  void note_hung() { hung_at_ = log.synced(); }
  // Its primary has long had no room to send it the next entry.
  void note_starved(bool starved) { starved_ = starved; }
  [[nodiscard]] bool starved() const { return starved_; }
  // Why it can make no entry durable, or nothing.
  [[nodiscard]] std::optional<Error> cannot_sync() const;
  // Why it should not be the primary, or nothing.
  [[nodiscard]] std::optional<Error> unfit() const;

 private:
  std::map<MemberId, Contact> contacts_;
  Index committed_;
  Index decided_ = 0;
  Index handed_;  // to the applier
  Index applied_;
  Instant progressed_;
  std::optional<uint64_t> reads_so_far_;  // at the last tick, if that fell in a rehearsal
  std::optional<Index> hung_at_;
  bool starved_ = false;
  Index synced_before_ = 0;
  Duration unsynced_for_{};  // in ticks, so that a frozen process does not blame its disk
};

}  // namespace tidemark::group
