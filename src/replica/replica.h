// What a primary and a follower have in common: a store, its upkeep, and the versions that may be shown.
// Every call is thread-safe and returns promptly. Callbacks run once, on any thread, perhaps before the call
// returns, and must not block. Release every snapshot before the replica.
// A role's constructor opens the store and then calls start_upkeep(); its destructor calls halt().
#pragma once

#include <atomic>
#include <expected>
#include <functional>
#include <memory>
#include <shared_mutex>
#include <string>
#include <vector>

#include "history/position.h"
#include "history/witness.h"
#include "replica/room_keeper.h"
#include "replica/version_waiters.h"
#include "status/node_status.h"

namespace tidemark {

// A version that can be shipped.
struct Sealed {
  SnapshotPtr snapshot;
  Position position;
};

using SealedPtr = std::shared_ptr<const Sealed>;

class Replica {
 public:
  // Without stop(), as safe as a crash.
  virtual ~Replica() = default;
  // Ends all tasks, so that no callback runs later, and checkpoints. Call it from none of the callbacks.
  void stop();
  // The same, but writes nothing more.
  void halt();
  // Call it before each FileGuard::review(). A deleted witness must drop its canary before it is put back, or
  // it passes for a copy, and the timer that does so may come late.
  void prepare_for_put_back();

  // The version to read at; its label has the restore id. Throws kLoading or kFenced.
  virtual SnapshotPtr view();
  // Keeps view() readable through pinned() for `ttl`. Throws kNoSpace if the budget for old pages is spent.
  SnapshotPtr pin(Duration ttl);
  // The same for a view that has just been taken, or until `user` has called unpin() as often as this.
  void pin(const SnapshotPtr& view, Duration ttl, const std::string& user) {
    hold_budget_.pin(view, ttl, user);
  }
  // Returns whether that user had a pin of that version.
  bool unpin(Version version, const std::string& user) { return hold_budget_.unpin(version, user); }
  // Also keeps it for at least `renewal` from now. That replaces what `holder` asked for before.
  // `is_enough` chooses among the slices that were pinned at that version. Throws kExpired.
  SnapshotPtr pinned(Version version, const IsEnough& is_enough = {}, Duration renewal = {},
                     std::optional<uint64_t> holder = {});
  // Ends with a version at or past the one given, or with kTimeout, kAbandoned or kFenced.
  void wait_version(Version version, Duration timeout, Done<Label> done);

  [[nodiscard]] const PublicKey& database_key() const { return keys_.database_key(); }
  [[nodiscard]] const KeyRing& keys() const { return keys_; }
  // Saves the list and goes by it, if it supersedes the ring's. A peer's must be one that the ring lacks().
  // It waits for the disk.
  void learn_keys(const KeyListPtr& list);
  // Called after each such change, one call at a time. There is one listener.
  void on_new_keys(std::function<void()> listener);
  [[nodiscard]] const ReplicaOptions& options() const { return options_; }
  void limit_cache(size_t bytes) {
    const std::shared_lock lock(store_mutex_);
    if (store_) store_->limit_cache(bytes);
  }

  // What the store and the role know. The state is kServing if all is well here; the node adds the rest.
  NodeStatus status();
  [[nodiscard]] RoomKeeper& room() { return room_; }
  // As RoomKeeper::measure.
  RoomShares measure_room();

  // Null on an empty follower and on a fenced primary. A follower that is still loading has one.
  SealedPtr newest();
  // Ends with a version at or past every commit acknowledged so far, or as view() would fail.
  virtual void seal_current(Done<SealedPtr> done) = 0;
  // Called with each later newest(), in order, one call at a time. There is one listener.
  void on_sealed(std::function<void(SealedPtr)> listener);

  // Counts a snapshot that is kept for long in the budget for old pages, until the result is dropped. If the
  // budget is overrun or the disk short, the oldest holder's `let_go` is called. Throws kNoSpace if it is
  // spent already, unless the hold is for a `transfer` or the only one beside the pins.
  std::shared_ptr<void> hold(Version version, Task let_go, bool transfer);
  // As HoldBudget::spare_from and part_used.
  void spare_holds_from(Version version) { hold_budget_.spare_from(version); }
  [[nodiscard]] double hold_budget_used() const { return hold_budget_.part_used(); }

  // For LocalDamage::key().
  void suspect(std::string key);
  // As last looked at. A follower's is also in its Want.
  std::vector<Damage> damage();
  // Calls `done`, on another thread, once damage() has all that has been found so far.
  void list_damage(Done<void> done);
  // The names of a group's other members that may still have that page, or nothing.
  virtual std::string other_holders(const Damage& /*page*/) { return {}; }
  // Mends one damaged page as graft_repair() does, or ends with an Error.
  virtual void repair(Damage damage, std::vector<std::string> chunks, Done<void> done) = 0;

 protected:
  Replica(Environment environment, Scheduler& scheduler, ReplicaOptions options, const PublicKey& key);

  // Stops the role's own executors.
  virtual void halt_role() = 0;
  // The role's last writes, once no task runs.
  virtual void prepare_to_stop() = 0;
  // Once the ring has a new list.
  virtual void follow_keys() {}
  // At each note interval, on a thread of its own.
  virtual void save_notes() {}
  // The role's share of upkeep, at each idle interval.
  virtual void review_role(const StoreStats& /*stats*/) {}
  // Whether a follower has data to apply.
  [[nodiscard]] virtual bool applying() const { return false; }
  // Whether it is on its way back into step, and needs no warm cache for that.
  [[nodiscard]] virtual bool catching_up() const { return false; }
  virtual void add_role_status(NodeStatus& status) = 0;
  static void report_no_space(NodeStatus& status, uint64_t needed_bytes, std::string_view disk_is = "full");

  [[nodiscard]] const Environment& environment() const { return environment_; }
  [[nodiscard]] const ReplicaTuning& tuning() const { return options_.tuning; }
  Witness& witness() { return witness_; }
  Store& store() { return *store_; }
  SpareThreads spare_threads() { return {spare_threads_.get(), tuning().rebuild_threads}; }
  Executor& upkeep_executor() { return *upkeep_; }

  // Closes the store, if there is one, and takes the one that `open` gives. Only while nothing is shown.
  void replace_store(const std::function<std::unique_ptr<Store>()>& open);
  void start_upkeep();

  [[nodiscard]] bool showing() const {
    if (!showing_.load(std::memory_order_acquire)) return false;
    const Instant until = show_until_;
    return until == Instant::max() || environment_.clock.now() < until;
  }
  // Past that time, reads get the last error given to withhold(). It can be moved on.
  void show_until(Instant until) { show_until_ = until; }
  // From now on, reads get the store's current version...
  void show();
  // ...or this error.
  void withhold(Error why);
  Error refusal();
  // After each change of the store's current version.
  void note_publish();
  // As RoomWait::Ask.
  bool ask_for_room(RoomWish wish);
  void hasten_upkeep() { upkeep_alarm_.ring_within(Duration::zero()); }
  // One call at a time. The listener hears of it if the version is new.
  void set_newest(SealedPtr sealed);
  // While nothing is shown, only newest() gives out snapshots, and these two keep count of them. The second
  // makes newest() null, and returns whether all have been released, so that the store may be replaced.
  SnapshotPtr lend(SnapshotPtr snapshot) const;
  bool withdraw_newest();

  // Mends the tip, and makes that current. A checkpoint follows soon.
  std::expected<void, Error> graft(const Damage& damage, const std::vector<std::string>& chunks);
  void review_damage();
  // For status(), which must not wait for the disk.
  void look_for_abandoned_file();
  // Once another node's tree has become current. `damaged` is what the version before it had.
  void note_repairs_among(std::vector<Damage> damaged);

 private:
  // Once the current version has them mended. `mended` has those pages, and no later change to them.
  void note_repairs(const SnapshotPtr& mended, const std::vector<Damage>& pages);
  // Returns how many pages are left.
  size_t strike_off(const Damage& mended);
  void save_keys(const KeyListPtr& list);
  void save_keys_again();
  void keep_up();
  void refresh_newest();
  void scrub(Instant now);
  void save_jumps();
  void keep_saving(Instant due, Duration interval, const std::function<void()>& save);

  Environment environment_;
  ReplicaOptions options_;
  KeyRing keys_;
  WitnessFile witness_file_;
  Witness witness_;
  // Taken by the calls that can run while a follower is empty, when its store may be replaced.
  std::shared_mutex store_mutex_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<Executor> upkeep_;
  // Apart from upkeep and from each other, so that no checkpoint or busy data disk holds them up.
  std::unique_ptr<Executor> savers_;
  std::unique_ptr<Executor> spare_threads_;
  std::unique_ptr<Executor> timers_;
  HoldBudget hold_budget_;
  RoomKeeper room_{environment_.clock, options_.store, hold_budget_};
  VersionWaiters waiters_;
  Alarm upkeep_alarm_;

  std::atomic<bool> showing_ = false;
  std::atomic<Instant> show_until_ = Instant::max();
  std::atomic<bool> published_ = false;  // since the last upkeep
  std::atomic<bool> halted_ = false;
  std::atomic<uint64_t> repairs_ = 0;
  Version saved_jump_ = 0;  // for the witness's saver alone

  std::mutex mutex_;
  Error refusal_{Code::kLoading, "this node is starting"};
  const std::shared_ptr<bool> borrowers_ = std::make_shared<bool>();
  SealedPtr newest_;
  std::vector<Damage> damage_;
  std::vector<Digest> struck_off_;  // since the last review began, which may have listed them
  Path abandoned_file_;
  std::mutex looking_;  // for that file, so that no older finding replaces a newer one

  std::mutex keys_mutex_;
  std::function<void()> keys_listener_;
  std::atomic<bool> keys_unsaved_ = false;

  std::mutex listener_mutex_;
  std::function<void(SealedPtr)> listener_;

  // For the upkeep executor alone.
  Instant next_review_;
  Instant patient_until_;
  unsigned busy_turns_ = 0;
  Instant scrubbed_until_;
  std::string reported_trouble_;
};

}  // namespace tidemark
