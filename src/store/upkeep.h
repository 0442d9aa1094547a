// When a store's checkpoints and cleaning run: in the background, or for a change that has to wait for them.
#pragma once

#include <atomic>

#include "io/environment.h"

namespace tidemark {

struct StoreCore;

class Upkeep {
 public:
  explicit Upkeep(StoreCore& core) : core_(core) {}

  // Does a bounded piece of a checkpoint and of cleaning, if either is due, and frees what old snapshots have
  // let go. Returns whether to call again at once; otherwise call every few tens of milliseconds. Failures go
  // to Store::stats().
  bool maintain();
  // When the call of maintain() began that is now at work, or else the end of time.
  [[nodiscard]] Instant at_work_since() const { return at_work_since_; }
  // Whether changes should wait for maintain(), because unsaved pages fill the cache.
  [[nodiscard]] bool needs_checkpoint_first() const;
  // Whether small ones should too. They need not wait for the memory that a large one has just overdrawn.
  [[nodiscard]] bool small_changes_need_checkpoint_first() const;
  // Does checkpoint work itself until they need not. Returns whether it did, and so turned maintain() away.
  bool make_room();
  // Frees what it can of the disk for a commit that did not fit. Returns whether there is more room.
  bool free_disk();
  // Has maintain() do so.
  void hurry_for_room(uint64_t bytes = 0);
  // Says that changes are queueing up. For a moment, work that can wait leaves the disk to them.
  void note_behind();
  // Then, or while there is a staged tree or an open step.
  [[nodiscard]] bool behind() const;
  // As Checkpointer::scattered.
  [[nodiscard]] bool changes_are_scattered() const;

 private:
  friend class Stager;
  friend class Steps;
  friend class Store;

  // The caller of these holds checkpoint_mutex.
  // Changes made meanwhile by other threads are not waited for.
  void save_tip(bool for_a_body = false);
  // Returns whether there was anything to do.
  bool take_step(bool for_a_change);
  // It comes before all else. A change that waits for a checkpoint cannot wait for a repair too.
  bool build_listed(bool for_a_change);
  // The cleaner rests while a tree is staged, which on a late follower is always.
  void clean_what_cannot_wait();

  StoreCore& core_;
  std::atomic<bool> making_room_ = false;
  std::atomic<Instant> at_work_since_ = Instant::max();
  // Nothing may move the tip meanwhile. They change under checkpoint_mutex.
  std::atomic<bool> tree_staged_ = false;
  std::atomic<bool> step_open_ = false;
};

}  // namespace tidemark
