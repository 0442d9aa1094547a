// Takes commits from any thread to their acknowledgement, in order:
//   loading (leaves not in the cache, in parallel) -> written to the log -> synced
// One batch is written while the one before is being synced, and the one before that acknowledged. A writer
// with nothing more to write does the sync itself, and a free caller that finds the pipeline empty does both.
// Callbacks of different batches may run in any order. Thread-safe.
#pragma once

#include <deque>
#include <mutex>

#include "base/brief_mutex.h"
#include "replica/primary/primary.h"
#include "replica/room_wait.h"

namespace tidemark {

class CommitPipeline {
 public:
  struct Hooks {
    std::function<bool()> must_wait;
    std::function<void()> before_write;  // may throw, which fails the batch
    std::function<void()> after_sync;
    std::function<void()> out_of_space;
    // The writer has done some of a checkpoint, and so turned away the thread that should do the rest.
    std::function<void()> after_helping = [] {};
    // Again and again, while commits wait for room on the disk.
    RoomWait::Ask needs_room = [](RoomWish) { return false; };
  };

  enum class Caller : uint8_t { kBusy, kFree /* to wait for the disk */ };

  CommitPipeline(Store& store, Clock& clock, Scheduler& scheduler, const ReplicaOptions& options,
                 Hooks hooks);
  void stop();

  void submit(std::vector<Commit> commits, CommitDone done, Caller caller = Caller::kBusy);
  // Ends every commit that is not yet written, and all later ones, with this error.
  void close(const Error& why);
  // How long it has had work without answering any of it.
  [[nodiscard]] Duration stalled_for();

 private:
  // The commits of one submit(), or a part of them if they are wide.
  struct Entry {
    std::vector<Commit> commits;
    CommitDone done;
    size_t count = 0;
    size_t bytes = 0;
    size_t edits = 0;
    size_t operations = 0;
    std::vector<Operation> cold;  // whose pages the loaders read first
    bool probed = false;          // until then, all of its operations count as cold
    size_t most_cold = 0;         // under the lock, unlike `cold`
    size_t loads_left = 0;
    Instant held_up = Instant::max();   // by a wait for room: its own, or one before it
    std::vector<CommitResult> results;  // of its first commits, if the rest wait for room

    [[nodiscard]] bool answered() const { return results.size() == count; }
    std::span<Commit> unanswered() { return std::span(commits).subspan(results.size()); }
  };
  using Entries = std::vector<std::shared_ptr<Entry>>;
  using Queue = std::deque<std::shared_ptr<Entry>>;
  using Lock = std::unique_lock<std::mutex>;

  // It only causes a sync.
  static std::shared_ptr<Entry> empty_entry() {
    return std::make_shared<Entry>(std::vector<Commit>(), [](const auto&) {});
  }
  void enqueue(std::vector<Commit> commits, CommitDone done, Caller caller);
  [[nodiscard]] std::vector<Operation> operations_of(const Entry& entry) const;
  void drop_warm(std::vector<Operation>& operations);
  [[nodiscard]] size_t loads_for(const Entry& entry) const {
    return std::min<size_t>(entry.cold.size(), tuning_.loader_threads);
  }
  Entries take_loadable();
  void load(const Entries& entries);
  void probe(const std::shared_ptr<Entry>& entry);
  void load_cold(const std::shared_ptr<Entry>& entry);

  [[nodiscard]] bool can_write() const;
  [[nodiscard]] bool can_sync() const { return !syncing_ && !written_.empty(); }
  [[nodiscard]] bool idle() const {
    return !summoned_ && !writing_ && !syncing_ && arrived_.empty() && written_.empty();
  }
  // Unlocks, and sees to it that a thread takes up whatever can be done.
  void summon(Lock& lock);
  void work();
  void keep_writing(Lock& lock);
  void write_batch(Lock& lock);
  Entries take_batch();
  void prepare_memory(const Entries& batch);
  // Each adds to the results of the commits that have none yet. Some may still lack them, and wait for room.
  void write(Entries& batch);
  void refuse(Entries& batch, const Error& why);
  bool may_wait_for_room(const Entries& batch);
  // Whether its results hold whatever becomes of the commits that are not yet shown.
  [[nodiscard]] bool needs_no_sync(const Entry& entry) const;
  // Puts the entries that lack results back in the queue, and the others on their way.
  void wait_for_room(Lock& lock, Entries batch);
  // Unlocks. While others have written meanwhile, it goes on with up to so many more syncs.
  void sync_written(Lock& lock, int more);
  void acknowledge(const Entries& group);
  // Clears `flag`, and goes on, after a while.
  void resume_after(Duration delay, bool& flag);
  static Entries take_all(Queue& queue);
  void end(const Entries& entries, const std::optional<Error>& error = {});

  Store& store_;
  Clock& clock_;
  const ReplicaTuning& tuning_;
  const size_t batch_edits_;  // each may copy a leaf, and several batches' copies are alive at once
  const size_t most_loads_;   // for one entry
  Hooks hooks_;
  std::unique_ptr<Executor> writers_;
  std::unique_ptr<Executor> editors_;
  std::unique_ptr<Executor> loaders_;

  std::vector<Commit> batch_commits_;  // for the writer alone
  size_t edits_since_preparing_ = 0;   // likewise
  std::atomic<Instant> moved_at_ = clock_.now();
  std::atomic<bool> sync_lacks_room_ = false;
  std::atomic<int> sibling_looks_left_ = 0;

  BriefMutex mutex_;
  Queue arrived_;
  Queue unloaded_;           // those of them that the loaders have yet to be given
  size_t loaded_ahead_ = 0;  // the cold operations of the others
  Entries written_;
  bool summoned_ = false;
  bool writing_ = false;
  RoomWait room_wait_;   // only the writer's
  bool helped_ = false;  // likewise
  bool syncing_ = false;
  std::optional<Error> closed_;
};

}  // namespace tidemark
