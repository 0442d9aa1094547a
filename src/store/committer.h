// Makes new commits: it decides each, logs the batch, and then moves the tip. Thread-safe.
#pragma once

#include "store/commit_ids.h"
#include "store/dry_run.h"
#include "store/options.h"
#include "store/read_set.h"
#include "store/room.h"
#include "store/tip.h"
#include "store/tree/parallel_edit.h"

namespace tidemark {

class Committer {
 public:
  Committer(PageFile& file, Tip& tip, Log& log, CommitIds& ids, Room& room, const StoreOptions& options)
      : file_(file),
        tip_(tip),
        log_(log),
        ids_(ids),
        room_(room),
        options_(options),
        most_pages_(options.most_commit_pages(file.geometry())) {}

  std::vector<CommitResult> commit(std::span<const Commit> commits, uint64_t time_ms, SpareThreads threads,
                                   size_t edits_per_thread);
  CommitResult refuse(const Commit& commit, const Error& why, InDoubt doubt);
  DryRun rehearse(std::span<const Commit> commits, std::span<const Bytes> ahead, RoomLimit limit,
                  uint64_t time_ms);
  // As in Store.
  [[nodiscard]] uint64_t room_wanted() const { return room_wanted_; }

 private:
  struct Rehearsal {
    DryRun& dry_run;
    std::span<const Bytes> ahead;
    const ReadSet* only = nullptr;
    std::optional<uint64_t> elsewhere;  // as in RoomLimit; not set if all surely fit
    bool may_keep_apart = false;        // a commit beside a damaged page, which is otherwise refused
  };

  bool try_commit(std::span<const Commit> commits, uint64_t time_ms, std::vector<CommitResult>& results,
                  std::vector<bool>& refused, SpareThreads threads, const Rehearsal* rehearsal = nullptr);

  // What the commit comes to: itself, or `computed`. Null if it fails or takes no version, as `result` then
  // says.
  const Commit* edits_of(const Commit& commit, const TreeEditor& editor, const Label& label,
                         const RecentErases& erases, uint64_t time_ms, Commit& computed,
                         CommitResult& result);

  // The most bytes of the log, and the most pages, that they can make if they compute `computed_bytes`.
  [[nodiscard]] std::pair<uint64_t, uint64_t> worst_case(std::span<const Commit> commits,
                                                         uint64_t computed_bytes = 0) const;
  // Whether the disk has room for them all, however their edits fall.
  [[nodiscard]] bool surely_fit(std::span<const Commit> commits) const;
  bool fits(StoreRoom::Use use, const Commit& commit, size_t record_bytes, const TreeChange& change,
            const Rehearsal* rehearsal);

  PageFile& file_;
  Tip& tip_;
  Log& log_;
  CommitIds& ids_;
  Room& room_;
  const StoreOptions& options_;
  size_t most_pages_;  // that one commit may make
  // Of the batch at hand. They are kept, since fresh memory costs more than filling it.
  std::vector<const Commit*> beside_damage_;  // of the batch that is being tried
  std::string record_;
  std::vector<KeyEdit> shared_edits_;
  uint64_t computed_bytes_ = 0;  // of the edits of its computed commits, and of the values that they extend
  std::atomic<uint64_t> room_wanted_ = 0;
};

}  // namespace tidemark
