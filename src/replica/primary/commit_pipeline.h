// Takes commits from any thread to their acknowledgement:
//   admitted -> written to the log -> synced
// One batch is written while the one before is being synced, and the one before that acknowledged. A writer
// with nothing more to write does the sync itself, and a free caller that finds the pipeline empty does both.
// Callbacks of different batches may run in any order. Thread-safe.
#pragma once

#include <mutex>

#include "base/brief_mutex.h"
#include "replica/primary/primary.h"
#include "replica/room_wait.h"
#include "store/admission.h"

namespace tidemark {

class CommitPipeline {
 public:
  struct Hooks {
    std::function<bool()> must_wait;
    std::function<void()> before_write;  // may throw, which fails the batch
    std::function<void()> after_sync;
    std::function<void()> out_of_space;
    // Commits wait for a checkpoint, or the writer has done some of one and so turned its thread away.
    std::function<void()> needs_upkeep = [] {};
    // Again and again, while commits wait for room on the disk.
    RoomWait::Ask needs_room = [](RoomWish) { return false; };
  };

  CommitPipeline(Store& store, Clock& clock, Scheduler& scheduler, const ReplicaOptions& options,
                 Hooks hooks);
  void stop();

  void submit(CommitCall call);
  // Ends every commit that is not yet written, and all later ones, with this error.
  void close(const Error& why);
  // How long it has had work without answering any of it.
  [[nodiscard]] Duration stalled_for();

 private:
  // Its results are those of its first commits, if the rest wait for room. With no commits, it only causes a
  // sync.
  using Entry = Admission::Part;
  using Entries = Admission::Parts;
  using Lock = std::unique_lock<std::mutex>;

  [[nodiscard]] bool can_write() const { return !writing_ && (!retries_.empty() || admission_.has_ready()); }
  [[nodiscard]] bool can_sync() const { return !syncing_ && !written_.empty(); }
  [[nodiscard]] bool idle() const { return !summoned_ && !writing_ && !syncing_ && written_.empty(); }
  // Unlocks, and sees to it that a thread takes up whatever can be done.
  void summon(Lock& lock);
  void work();
  void keep_writing(Lock& lock);
  void write_batch(Lock& lock);
  Entries take_batch(Lock& lock, Admission::Memory memory);
  void prepare_memory(std::span<const Commit> batch);
  // Each adds to the results of the commits that have none yet. Some may still lack them, and wait for room.
  void write(Entries& batch);
  void refuse(Entries& batch, const Error& why, size_t entries = SIZE_MAX);
  void answer_overdue(Entries& batch);
  void add_result(Entry& entry, CommitResult result);
  [[nodiscard]] Instant waits_since(const Commit& commit, Instant held_up) const;
  bool may_wait_for_room(Entries& batch);
  // Whether its results hold whatever becomes of the commits that are not yet shown.
  [[nodiscard]] bool needs_no_sync(const Entry& entry) const;
  // Keeps the entries that lack results for another try, and the others on their way.
  void wait_for_room(Lock& lock, Entries batch);
  // Unlocks. While others have written meanwhile, it goes on with up to so many more syncs.
  void sync_written(Lock& lock, int more);
  void acknowledge(Entries& group);
  // Clears `flag`, and goes on, after a while.
  void resume_after(Duration delay, bool& flag);
  void end(std::span<Entry> entries, const std::optional<Error>& error = {});

  Store& store_;
  Clock& clock_;
  const ReplicaTuning& tuning_;
  Hooks hooks_;
  std::unique_ptr<Executor> writers_;
  std::unique_ptr<Executor> editors_;
  std::unique_ptr<Executor> memory_preparers_;
  Admission admission_;

  std::vector<Commit> batch_commits_;               // for the writer alone
  size_t edits_since_preparing_ = 0;                // likewise
  std::unordered_map<Sender, Instant> last_taken_;  // likewise; of commits that were held up for room
  std::atomic<Instant> moved_at_ = clock_.now();
  std::atomic<bool> sync_lacks_room_ = false;
  std::atomic<size_t> unanswered_ = 0;  // commits

  BriefMutex mutex_;
  Entries retries_;  // a batch that waits for room
  Entries written_;
  bool summoned_ = false;
  bool writing_ = false;
  RoomWait room_wait_;   // only the writer's
  bool helped_ = false;  // likewise
  bool syncing_ = false;
  std::optional<Error> closed_;
};

}  // namespace tidemark
