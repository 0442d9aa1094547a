// The newest tree, which may not be durable yet, and the pages that it has dropped since the last checkpoint.
// Hold lock() for every call, except where noted.
#pragma once

#include "base/brief_mutex.h"
#include "store/current_snapshot.h"
#include "store/lifetimes.h"
#include "store/recent_erases.h"
#include "store/snapshot.h"
#include "store/tree/dropped_pages.h"

namespace tidemark {

class Tip {
 public:
  // What a checkpoint saves, and the stored pages that it no longer needs.
  struct Capture {
    SnapshotPtr snapshot;
    Generation generation = 0;
    DroppedPages dropped;
    bool leaked = false;
    bool has_pending = false;  // leaves
    BlindCount blind;
    EraseOutline erases;
  };

  using GapsIn = std::function<std::vector<VersionGap>(const Label&)>;
  Tip(PageFile& file, const Ref& root, const Label& label, EraseOutline erases, GapsIn gaps_in);
  ~Tip();

  [[nodiscard]] std::unique_lock<std::mutex> lock() {
    // A thread that unlocks and locks again would otherwise starve the one that waits.
    const std::lock_guard queue(turnstile_);
    return std::unique_lock(mutex_);
  }
  [[nodiscard]] std::unique_lock<std::mutex> try_lock() { return {mutex_, std::try_to_lock}; }
  [[nodiscard]] const SnapshotPtr& snapshot() const { return snapshot_; }
  // Those that led to this tree. Whoever moves the tip adds its own.
  [[nodiscard]] RecentErases& erases() { return erases_; }
  // Before a move to a tree that came without its commits.
  void forget_erases_up_to(Version version);
  [[nodiscard]] Generation next_generation() const { return generation_ + 1; }
  void advance(TreeChange& change, const Ref& root, const Label& label);
  // For a caller that has seen to collect() while it made the change.
  void advance_only(TreeChange& change, const Ref& root, const Label& label);
  // For a change that only copies pages. It needs no log, so readers follow at once.
  void rearrange(TreeChange& change, const Ref& root);
  // Likewise needs no log.
  void assume_restore_id(uint64_t restore_id);
  // Moves to a tree that the durable header already names, and that does not need these segments.
  void advance_saved(const Ref& root, const Label& label, const std::vector<RetiredSegment>& retired);

  Capture begin_checkpoint();
  // Call when the header is durable. Frees the segments that it does not need, once no snapshot does.
  void end_checkpoint(const Capture& capture, const std::vector<RetiredSegment>& retired);
  // Makes the tip point at stored copies of the pages that have one, so that the cache can evict them.
  // Does a bounded part; returns true when none is left.
  bool settle(size_t pages);
  // Frees what released snapshots were holding.
  void collect();
  // Keeps the memory for this many pages of an open step out of the cache.
  void reserve_for_draft(uint64_t pages);

  // Counts listed pages among the unsaved ones, which they are going to be. It replaces the last such call.
  void expect_unsaved(uint64_t pages, uint64_t memory);
  // For one who finds out by other means which stored pages the tip has dropped so far.
  void forget_dropped() { dropped_ = {}; }
  void add_dropped(const TreeChange& change);

  // Those that the durable header still has.
  [[nodiscard]] const DroppedPages& dropped() const { return dropped_; }
  [[nodiscard]] bool leaked() const { return leaked_; }
  [[nodiscard]] const Lifetimes& lifetimes() const { return lifetimes_; }

  // These need no lock. A state of the tip is published once it is durable.
  using State = CurrentSnapshot::State;
  [[nodiscard]] State state() const;
  [[nodiscard]] State published() const { return published_.state(); }
  [[nodiscard]] SnapshotPtr current() const { return published_.get(); }
  void publish(State state) { published_.publish(std::move(state)); }
  [[nodiscard]] uint64_t unsaved_pages() const { return unsaved_pages_; }
  // The memory that they take.
  [[nodiscard]] uint64_t unsaved_memory() const { return unsaved_memory_; }
  // By changes, of the tree that the last checkpoint captured. It leaves out those that a replay would not
  // read, and so is 0 while all changes are logged as lists.
  [[nodiscard]] uint64_t replaced_pages() const { return all_listed_ ? 0 : replaced_pages_.load(); }
  // The most that one change has added to unsaved_memory(), since the checkpoint before the latest began.
  [[nodiscard]] uint64_t largest_change() const { return std::max(largest_change_, largest_earlier_change_); }

  // Counts the moves of the tip that a checkpoint would have to save.
  [[nodiscard]] uint64_t changes() const { return changes_; }

 private:
  void adopt(TreeChange& change);
  void move_to(const Ref& root, const Label& label);
  void expect_to_settle(const Page& page, size_t first);
  bool settle_below(const Page& page, bool resuming, size_t& budget);
  Ref settle_page(const Ref& ref);

  PageFile& file_;
  const GapsIn gaps_in_;
  std::mutex turnstile_;
  std::mutex mutex_;
  Lifetimes lifetimes_;
  Generation generation_ = 0;
  SnapshotPtr snapshot_;
  RecentErases erases_;
  std::atomic<uint64_t> changes_ = 0;
  std::atomic<uint64_t> unsaved_pages_ = 0;
  std::atomic<uint64_t> pending_leaves_ = 0;
  std::atomic<uint64_t> unsaved_memory_ = 0;
  std::atomic<uint64_t> replaced_pages_ = 0;
  std::atomic<bool> all_listed_ = true;
  std::atomic<uint64_t> largest_change_ = 0;
  std::atomic<uint64_t> largest_earlier_change_ = 0;

  uint64_t draft_pages_ = 0;
  uint64_t expected_pages_ = 0;
  uint64_t expected_memory_ = 0;

  DroppedPages dropped_;
  bool leaked_ = false;
  BlindCount blind_;
  Generation being_saved_ = 0;
  std::vector<const Page*> dropped_while_saving_;  // their places are known when the checkpoint ends
  std::string settle_from_;

  mutable BriefMutex state_mutex_;  // held only to copy a pointer
  State state_;
  CurrentSnapshot published_;
};

}  // namespace tidemark
