// Moves the tip, logs each move first, and makes the same moves again from the log. Thread-safe.
#pragma once

#include "store/commit_ids.h"
#include "store/open_step.h"
#include "store/read_set.h"
#include "store/recent_erases.h"
#include "store/room.h"
#include "store/store.h"
#include "store/tip.h"
#include "store/tree/parallel_edit.h"

namespace tidemark {

class Committer {
 public:
  using Build = std::function<Target(Draft&)>;

  Committer(PageFile& file, Tip& tip, Log& log, CommitIds& ids, Room& room, size_t most_pages)
      : file_(file), tip_(tip), log_(log), ids_(ids), room_(room), most_pages_(most_pages) {}

  std::vector<CommitResult> commit(std::span<const Commit> commits, uint64_t time_ms, SpareThreads threads,
                                   size_t edits_per_thread);
  std::vector<CommitResult> refuse(std::span<const Commit> commits, const Error& why);
  DryRun rehearse(std::span<const Commit> commits, std::span<const Bytes> ahead, RoomLimit limit,
                  uint64_t time_ms);
  void apply_record(Bytes record);
  void forget_ids();
  void save_ids_again();
  void lose_ids_before(Version version);
  // As a label in the log would, that kept the version.
  void assume_history(std::shared_ptr<const std::string> history, Version version);
  void adopt_ids(Bytes record, Version complete_since);
  void apply_step(const std::string& payload, const Build& build);
  void apply_step(Bytes payload, OpenStep& step, const Target& target);
  void relabel(const Label& label, Leap leap);
  // One that is not `logged` lasts only with a checkpoint.
  SnapshotPtr graft(const Damage& damage, const std::function<Ref(Draft&)>& build, bool logged);
  // As in Store.
  [[nodiscard]] uint64_t room_wanted() const { return room_wanted_; }
  // As Log::Visit. Of records that the tip has already, it takes only the ids.
  size_t replay(std::span<const Bytes> records, const StoreOptions& options);

  // The versions between which a record of commits or a label moves the tip.
  struct Span {
    Version before = 0;
    Version after = 0;
    std::optional<Label> label;
  };
  static std::optional<Span> span_of(Bytes record);
  // Of a record of commits.
  static void read_operations(Bytes record, const std::function<void(const Operation&)>& visit);
  static std::string record_of_no_commits(Version first, uint64_t time_ms);

 private:
  // kOldCommits is no longer written. It is a kCommits that holds no conflict.
  enum class Record : uint8_t { kOldCommits = 1, kStep = 2, kLabel = 3, kGraft = 4, kCommits = 5, kSkip = 6 };

  struct Rehearsal {
    DryRun& dry_run;
    std::span<const Bytes> ahead;
    const ReadSet* only = nullptr;
    std::optional<uint64_t> elsewhere;  // as in RoomLimit; not set if all surely fit
  };

  bool try_commit(std::span<const Commit> commits, uint64_t time_ms, std::vector<CommitResult>& results,
                  std::vector<bool>& refused, SpareThreads threads, const Rehearsal* rehearsal = nullptr);

  // What the commit comes to: itself, or `computed`. Null if it fails or takes no version, as `result` then
  // says.
  const Commit* edits_of(const Commit& commit, const TreeEditor& editor, const Label& label, uint64_t time_ms,
                         Commit& computed, CommitResult& result);

  // The most bytes of the log, and the most pages, that they can make if they compute `computed_bytes`.
  [[nodiscard]] std::pair<uint64_t, uint64_t> worst_case(std::span<const Commit> commits,
                                                         uint64_t computed_bytes = 0) const;
  // Whether the disk has room for them all, however their edits fall.
  [[nodiscard]] bool surely_fit(std::span<const Commit> commits) const;
  bool fits(StoreRoom::Use use, const Commit& commit, size_t record_bytes, const TreeChange& change,
            const Rehearsal* rehearsal);

  static bool holds_commits(Bytes record);
  bool pass_over(Bytes record);
  size_t replay_together(std::span<const Bytes> records, const SpareThreads& threads);
  bool replay_in_parallel(std::span<const Bytes> records, const SpareThreads& threads);
  // As edit_in_parallel(). It also collects, which the move of the tip may then leave out.
  bool edit_shared(TreeChange& change, TreeEditor& editor, std::span<const KeyEdit> edits,
                   const SpareThreads& threads);
  void read_ahead(std::span<const Bytes> records, const SpareThreads& threads) const;
  // Logs `unlogged` before the tip moves, unless it is empty.
  void replay_commits(std::span<const Bytes> records, Bytes unlogged = {});
  void replay_one(Bytes record, const StoreOptions& options);
  void replay_graft(ByteReader& reader);
  // Logs `record` as it is after `build`, unless it is empty.
  void advance_by_draft(const Build& build, const std::string& record = {});
  void advance_to(const Target& target, MemoryDraft& draft, TreeChange& change, const std::string& record);
  void advance_label(const Label& label, Leap leap);

  PageFile& file_;
  Tip& tip_;
  Log& log_;
  CommitIds& ids_;
  Room& room_;
  size_t most_pages_;  // that one commit may make
  // Of the batch at hand. They are kept, since fresh memory costs more than filling it.
  std::string record_;
  std::vector<KeyEdit> shared_edits_;
  uint64_t computed_bytes_ = 0;  // of the edits of its computed commits, and of the values that they extend
  RecentErases erases_;
  std::atomic<uint64_t> room_wanted_ = 0;
  bool replay_singly_ = false;
  bool replay_reads_ = true;  // the last run of records read pages
};

// Throws kInvalid unless a store at `from` may move to `to`.
void require_forward(const Label& from, const Label& to);

}  // namespace tidemark
