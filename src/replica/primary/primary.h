// The engine of a node that signs versions, and what a lone primary and a group's member do alike: sealing,
// heartbeats, vouchers, judging the headers of others, and the rule for SINCE.
#pragma once

#include <list>
#include <optional>

#include "replica/primary/follower_notes.h"
#include "replica/primary/seal_pace.h"
#include "replica/replica.h"
#include "store/commit_call.h"

namespace tidemark {

class Mending;
struct MendingStatus;

class Primary : public Replica {
 public:
  // A lone primary. Reads DIR/primary.key. Throws if the directory cannot be used. If the data is behind its
  // witness, has none, or was fenced before, the result is fenced. One that is `asking` its fleet shows and
  // ships nothing, and holds commits back, until stop_asking().
  static std::unique_ptr<Primary> open(Environment environment, Scheduler& scheduler, ReplicaOptions options,
                                       bool asking = false);

  // As in Node.
  virtual void submit(CommitCall call) = 0;
  void commit(std::vector<Commit> commits, CommitDone done) {
    submit(CommitCall::whole(std::move(commits), std::move(done)));
  }

  // The reference stays good after a rotation, but is then to the retired key.
  [[nodiscard]] const PrimaryKey& key() const { return *key_; }
  // Whether it has heard of a later key, whose secret it lacks. It then serves nothing, and will not start.
  [[nodiscard]] bool is_retired() const { return retired_; }
  // Whether a rotation that abandons would end its fence, if it has one. For the fleet's loop.
  virtual bool fence_can_be_lifted() { return true; }
  void seal_current(Done<SealedPtr> done) final;
  // Both give nothing unless it serves as the primary. For the fleet's loop.
  std::optional<Heartbeat> heartbeat();
  std::optional<Voucher> vouch(const Challenge& challenge);

  // Pass it every follower's base and Follower::evidence(), before answering that follower. An authentic
  // header that this history neither has nor abandoned fences the primary, also across restarts.
  // Returns whether the primary is fenced.
  virtual bool confront(const SignedHeader& header) = 0;
  // Whether it is a group's member that must feed no follower now.
  virtual bool stands_by() { return false; }
  // Whether it is a pair's primary that serves on, though its standby may have taken over. It then gives no
  // heartbeat.
  virtual bool may_be_replaced() { return false; }
  // It serves from now on, unless it is fenced. Call it and confront() from one thread.
  virtual void stop_asking() = 0;
  // Not null if the log could not be replayed to its end. The primary then refuses everything, and takes no
  // confront() or stop_asking(), until that same thread tells it that the mending is done.
  // That can be repeated if it throws.
  virtual Mending* mending() { return nullptr; }
  virtual void note_mending(const MendingStatus& /*status*/) {}
  // As rebuild_lost_page(). It reads the log, so call it on a thread that may wait.
  virtual Commit rebuild(const Damage& page, Bytes proof) = 0;
  // Moves the follower's note. Returns false for progress that no note may have. Cheap.
  bool hear(std::string_view name, const FollowerProgress& progress);
  FollowerNotes& follower_notes() { return notes_; }
  // For a follower of which it has no note: how far the list of an earlier primary says that it got.
  void inherit_note(uint64_t follower_id, Version shown, uint64_t restore_id);

 protected:
  Primary(Environment environment, Scheduler& scheduler, ReplicaOptions options, const PrimaryKey& key);

  // Whether it may sign its current version now.
  virtual bool may_seal() = 0;

  // On the thread that called learn_keys(), which is the fleet's loop.
  virtual void retire(const std::string& why) = 0;
  virtual void note_new_key_file() {}

  // Once the store has a version. Until then it may be replaced, so nothing here looks at it.
  void note_data() { has_data_ = true; }
  // The point and lineage of the current version, or of that label's.
  std::optional<Position> current_place();
  std::optional<Position> place_at(const Label& label);
  // What a run leaves out after that label, if only its disk says that no later version was given out.
  // For the store's writer.
  Skip skip_at_start(const Label& label);
  // Logs a new epoch after the tip, which has that label. Returns its first version.
  Version open_epoch(Label label, const Skip& skip);
  // Each time that it begins to serve as the primary. For the fleet's loop.
  void begin_run();

  // Whether it has that state, or dropped it on purpose.
  bool explains(const Point& point);
  // Whether some primary of this database has made that version.
  [[nodiscard]] bool proves_a_version(const SignedHeader& header) const;
  // Whether the header proves that this history has lost commits or was replaced.
  bool contradicted_by(const SignedHeader& header);
  // How far this history must skip, if a replaced primary has skipped beyond it to that version. Or else 0.
  Version skip_called_for(const SignedHeader& header);
  // The fence holds whatever the disk does. A failure to save it is logged, and it is saved later.
  void fence_witness(const event::Any& contradiction);
  // The store takes every version since its oldest id for one of this history. So a SINCE that is not, or
  // that is past `sure_up_to`, becomes one that it refuses.
  void disown_foreign_since(std::span<Commit> commits, Version sure_up_to = kVersionLimit);

  Position sign(const Snapshot& snapshot);
  // One call at a time: as it starts, and later on the sealer's thread.
  void seal();
  void seal_soon() { seal_alarm_.ring_by(seal_pace_.next()); }
  // Whether a seal is under way though the next is due.
  bool seal_overruns();
  void stop_sealing() { sealer_->stop(); }

 private:
  void follow_keys() final;
  bool speaks() { return showing() && !stands_by(); }
  std::optional<Heartbeat> unsigned_heartbeat();

  std::list<PrimaryKey> keys_held_;
  std::atomic<const PrimaryKey*> key_ = &keys_held_.front();
  std::atomic<bool> retired_ = false;
  FollowerNotes notes_;
  bool new_database_ = false;
  uint64_t run_ = 0;
  Instant run_began_;

  std::atomic<bool> has_data_ = false;
  std::mutex place_mutex_;
  std::shared_ptr<const std::string> history_;
  std::optional<Position> place_;  // at some version of `history_`, which is slow to decode

  std::unique_ptr<Executor> sealer_;
  Alarm seal_alarm_;
  SealPace seal_pace_{tuning()};
  std::atomic<bool> sealing_ = false;
};

}  // namespace tidemark
