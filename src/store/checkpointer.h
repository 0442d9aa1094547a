// Owns the durable header. A checkpoint writes a captured tree's unsaved pages to free segments, syncs them,
// replaces the header, and only then lets go of the old segments and the log. One thread at a time.
#pragma once

#include "store/checkpoint_run.h"
#include "store/cleaner.h"
#include "store/commit_ids.h"
#include "store/options.h"
#include "store/recount.h"
#include "store/room.h"
#include "store/tip.h"

namespace tidemark {

class Checkpointer {
 public:
  struct Parts {
    Environment environment;
    Path directory;
    const StoreOptions& options;
    Health& health;
    PageFile& file;
    Tip& tip;
    Log& log;
    CommitIds& ids;
    Room& room;
  };

  Checkpointer(Parts parts, Manifest manifest);

  [[nodiscard]] bool running() const { return run_ || settling_; }
  [[nodiscard]] bool has_work() const {
    return running() || parts_.tip.changes() != saved_changes_ || parts_.tip.unsaved_pages() != 0 ||
           cleaner_.copied().use.pages() != 0 || cleaner_.copied().segments.size() != 0 || ids_due_;
  }
  [[nodiscard]] bool due() const;
  // Begins a checkpoint, or goes on with one. Can be repeated after kNoSpace. One that is `awaited` by a body
  // reads as little as one that changes wait for.
  void step(bool awaited = false);
  // The thread that makes the changes cleans only what cannot be left to the other.
  enum class Thread : uint8_t { kOfUpkeep, kOfChanges };
  // Takes a step of the cleaner and of a recount, if due. It moves the tip, so there may be no staged tree.
  bool clean(Thread thread);
  bool cleaning_is_due(Thread thread);
  // Whether the checkpoint must wait for that: the disk is short, or the cleaner has waited for the last one.
  bool cleaning_goes_first(Thread thread);
  // Makes a staged tree the header's and the tip's. Nothing may be unsaved. All commit ids are forgotten,
  // unless the tree is on the log's own history and `lost_ids` is the newest version whose id is missing.
  void adopt_staged(const Target& target, const SegmentUse& added, const DroppedRecords& dropped,
                    std::optional<Version> lost_ids);
  // Whether ids that left a tight disk would fit beside its reserve. If so, the next checkpoint lets none go.
  bool may_keep_all_ids();
  // Makes a checkpoint due if the saved ids must give way to a change that waits, or if those that did fit
  // again. There may be no staged tree.
  void review_ids();
  // Gives back the free space that the next checkpoint is unlikely to need.
  void shrink_files();
  // Gives back all of it, if the disk is short or a commit lacks room. The log, the headers and open
  // segments cannot use free ones. Returns whether to call again. There may be no staged tree.
  bool give_back_spare();
  void drop_spare_log();
  // Asks the disk for its room, and sizes the log's files to suit.
  void measure_room();

  [[nodiscard]] const Manifest& manifest() const { return manifest_; }
  // Whether a checkpoint has begun and has not replaced the header, and the pages that it is about to drop.
  [[nodiscard]] bool writing() const { return run_ != nullptr; }
  [[nodiscard]] DroppedPages pages_dropped() const;
  // What the header uses, with the leaves that the cleaner has copied since.
  [[nodiscard]] SegmentUse use_with_copies() const;
  [[nodiscard]] bool may_have_leaked() const {
    return manifest_.leaked || (run_ && run_->pages.dropped().leaked);
  }

  // These may be called from any thread.
  void hurry() { hurried_ = true; }
  // A commit waits for whatever a checkpoint and the cleaner can free.
  void hurry_for_room() { hurried_ = room_wanted_ = spare_wanted_ = true; }
  // The same for one that needs so much room, and is tried again and again.
  void hurry_for_room(uint64_t bytes);
  // Once nothing else is left to free, the oldest ids leave the disk for a change that needs so much room.
  void ask_ids_for_room(uint64_t bytes) { asked_of_ids_ = bytes; }
  void note_behind();
  void note_stacked(uint64_t patches) { cleaner_.note_stacked(patches); }
  [[nodiscard]] bool behind() const { return parts_.environment.clock.now() < behind_until_.load(); }
  [[nodiscard]] bool overdue(uint64_t excused_memory = 0) const;
  // Whether blind changes outrun the disk, and are too scattered for a warm cache to help.
  [[nodiscard]] bool scattered() const { return scattered_; }
  // Whether the disk is all but full, and the cleaner has yet to see what it can do about that.
  [[nodiscard]] bool awaits_review() const { return review_due_ && !parts_.health.failed() && nearly_full(); }
  // Whether the next checkpoint is due for that. Work that waits for the disk should then not come before it.
  [[nodiscard]] bool replay_is_long() const;
  // The most that the unsaved pages can take of the disk.
  [[nodiscard]] uint64_t unsaved_bytes() const;
  [[nodiscard]] uint64_t memory_for_a_change() const;
  [[nodiscard]] uint64_t log_bytes() const;
  [[nodiscard]] uint64_t pages_moved() const { return cleaner_.pages_moved(); }
  [[nodiscard]] Version saved_version() const { return saved_version_; }
  [[nodiscard]] uint64_t completed() const { return completed_; }

 private:
  struct Run {
    CheckpointRun pages;
    CommitIds::Capture ids;
    LogOffset log_end;
    uint64_t changes;
    double fill;        // of the room for unsaved pages, when it began
    bool after_a_pass;  // of the cleaner
    bool hurried;
    bool keeps_all_ids;
    uint64_t wanted_of_ids;
  };

  [[nodiscard]] uint64_t memory_for_unsaved() const;
  // The share of their limit that unsaved pages take: of memory, or of what the disk has room to save.
  [[nodiscard]] double fill(uint64_t excused_memory = 0) const;
  // How much log makes a checkpoint due.
  [[nodiscard]] uint64_t log_limit() const;
  [[nodiscard]] uint64_t log_file_bytes() const;
  [[nodiscard]] uint64_t id_allowance(uint64_t wanted) const;
  [[nodiscard]] uint64_t id_file_bytes() const;
  [[nodiscard]] bool ids_can_make_room(uint64_t wanted) const;
  bool save_ids_again_if_they_fit();
  [[nodiscard]] bool disk_is_short() const;
  [[nodiscard]] bool nearly_full() const;
  // Commits wait for what a checkpoint can free before any is refused.
  [[nodiscard]] bool squeezed() const { return log_bytes() != 0 && nearly_full(); }
  [[nodiscard]] bool pressed() const;
  [[nodiscard]] bool has_large_file() const;
  [[nodiscard]] bool would_swell_the_file() const;
  [[nodiscard]] unsigned patched_levels() const;
  [[nodiscard]] bool changes_have_the_turn() const;
  void begin();
  void write_pages(bool awaited);
  void pace();
  void finish();
  // Returns the segments that the new header does not need.
  std::vector<RetiredSegment> replace_manifest(Manifest next, const SegmentUse& added,
                                               const DroppedRecords& dropped, bool hurried);
  void recount(Manifest& next, bool hurried);
  void go_on_counting(size_t pages);
  bool move_pages(Thread thread);
  [[nodiscard]] bool waiting_commit_will_fit(uint64_t room) const;

  Parts parts_;
  Manifest manifest_;
  PageSink sink_;
  Cleaner cleaner_;
  std::unique_ptr<Run> run_;
  bool keeps_all_ids_ = false;
  std::optional<uint64_t> ids_due_;  // with the room that they must leave
  Instant ids_may_return_at_;
  bool settling_ = false;
  bool stacked_ = false;       // by the latest checkpoint, so far
  bool stacked_many_ = false;  // by the last one that ended
  std::atomic<bool> scattered_ = false;
  Instant cleaner_first_until_;  // after it has waited for such a checkpoint
  std::atomic<bool> review_due_ = true;
  uint64_t held_at_review_ = 0;  // segments, by old snapshots
  bool pass_saved_ = false;
  uint64_t saved_changes_ = 0;
  uint64_t written_before_ = 0;         // by the time of the last header
  uint64_t last_segments_written_ = 0;  // between the last two
  Instant last_begun_;
  std::optional<Recount> recount_;
  bool leaked_since_recount_ = false;
  Instant recount_begun_;
  Instant next_recount_;
  std::atomic<double> allowed_fill_ = 1;
  std::atomic<bool> hurried_ = false;
  std::atomic<bool> room_wanted_ = false;
  std::atomic<bool> spare_wanted_ = false;
  std::atomic<uint64_t> asked_of_ids_ = 0;
  std::atomic<uint64_t> wanted_bytes_ = 0;
  std::atomic<uint64_t> wanted_at_change_ = 0;
  std::atomic<Instant> wanted_until_{};
  std::atomic<Instant> behind_until_{};
  std::atomic<LogOffset> log_start_;
  std::atomic<Version> saved_version_;
  std::atomic<uint64_t> completed_ = 0;
};

}  // namespace tidemark
