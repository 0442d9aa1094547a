// What a member has in every role: its log, its way to the others, and how far the log is committed and
// applied.
#pragma once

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

  // Says nothing while a promise has yet to reach the disk.
  void send(const std::string& address, Content content, Route route = Route::kMain);
  // As it last described itself, which may be newer than a config.
  [[nodiscard]] const Contact& latest(const Contact& member) const;
  void note(const Contact& member);
  // What the coordinator should hold if this were the primary.
  [[nodiscard]] GroupRecord record_for(const Contact& primary) const;

  [[nodiscard]] Index committed() const { return committed_; }
  // And readable.
  [[nodiscard]] Index applied() const { return applied_; }
  // After a crash the log must hold no other entries for the store's versions. A standby's disk may have some
  // that were replaced, until it has synced. A primary's can only lack the last few, and gets them again.
  enum class Apply : uint8_t { kOnceSynced, kAtOnce };
  void commit(Index index, Apply how = Apply::kOnceSynced);
  void note_applied(Index index);
  // A copy has brought the store there.
  void move_to(const Base& base);
  // Nothing is applied meanwhile, which is no sign of a bad disk.
  void note_rehearsing() { progressed_ = context.now(); }
  // It is unfit until the log's write ends.
  void note_hung() { hung_at_ = log.synced(); }
  // Why it should not be the primary, or nothing.
  [[nodiscard]] std::optional<Error> unfit() const;

 private:
  std::map<MemberId, Contact> contacts_;
  Index committed_;
  Index handed_;  // to the applier
  Index applied_;
  Instant progressed_;
  std::optional<Index> hung_at_;
};

}  // namespace tidemark::group
