// The engine of the node that takes commits.
#pragma once

#include <optional>

#include "history/voucher.h"
#include "replica/replica.h"

namespace tidemark {

class Mending;
struct MendingStatus;

using CommitDone = std::move_only_function<void(std::vector<CommitResult>)>;

// How far a follower is known to have got. It survives restarts, a moment behind.
struct FollowerNote {
  uint64_t follower_id = 0;
  std::string name;
  Point shown;
  uint64_t restore_id = 0;
  uint64_t unix_ms = 0;  // when it last reported
};

class Primary : public Replica {
 public:
  // Reads DIR/primary.key. Throws if the directory cannot be used. If the data is behind its witness, has
  // none, or was fenced before, the result is fenced. One that is `asking` its fleet shows and ships nothing,
  // and holds commits back, until stop_asking().
  static std::unique_ptr<Primary> open(Environment environment, Scheduler& scheduler, ReplicaOptions options,
                                       bool asking = false);

  // As in Node.
  virtual void commit(std::vector<Commit> commits, CommitDone done) = 0;
  virtual void commit_on_this_thread(std::vector<Commit> commits, CommitDone done) = 0;

  [[nodiscard]] virtual const PrimaryKey& key() const = 0;
  // Both give nothing while fenced or asking.
  virtual std::optional<Heartbeat> heartbeat() = 0;
  virtual std::optional<Voucher> vouch(const Challenge& challenge) = 0;

  // Pass it every follower's base and Follower::evidence(), before answering that follower. An authentic
  // header that this history neither has nor abandoned fences the primary, also across restarts.
  // Returns whether the primary is fenced.
  virtual bool confront(const SignedHeader& header) = 0;
  // Whether it is a group's member that must feed no follower now.
  virtual bool stands_by() { return false; }
  // It serves from now on, unless it is fenced. Call it and confront() from one thread.
  virtual void stop_asking() = 0;
  // Not null if the log could not be replayed to its end. The primary then refuses everything, and takes no
  // confront() or stop_asking(), until that same thread tells it that the mending is done.
  // That can be repeated if it throws.
  virtual Mending* mending() = 0;
  virtual void note_mending(const MendingStatus& status) = 0;
  // As rebuild_lost_page(). It reads the log, so call it on a thread that may wait.
  virtual Commit rebuild(const Damage& page, Bytes proof) = 0;
  // Moves the follower's note. Cheap.
  virtual void hear(std::string_view name, const FollowerProgress& progress) = 0;
  virtual std::vector<FollowerNote> notes() = 0;
  // For a follower of which it has no note: how far the list of an earlier primary says that it got.
  virtual void inherit_note(uint64_t /*follower_id*/, Version /*shown*/, uint64_t /*restore_id*/) {}

 protected:
  using Replica::Replica;
};

}  // namespace tidemark
