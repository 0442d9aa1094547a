// What became of the most recent commits that carried an id. They are kept out of the tree, so that they
// cost followers nothing: the write-ahead log has the newest, and each checkpoint moves those to a log of
// their own. The store's write lock guards every call but save() and trim(), which only the checkpoint makes,
// and those that say so.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "store/disk/manifest.h"
#include "store/id_reach.h"
#include "store/id_window.h"

namespace tidemark {

class CommitIds {
 public:
  // The outcomes of commits that are not logged yet.
  class Pending {
   public:
    void add(const CommitId& id, const IdOutcome& outcome);
    [[nodiscard]] bool empty() const { return in_order_.empty(); }

   private:
    friend class CommitIds;
    IdOutcomes in_order_;
    boost::unordered_flat_map<CommitId, IdOutcome> by_id_;
  };
  struct Record {
    std::string bytes;
    Version newest = 0;  // of an outcome in it
  };
  struct Capture {
    std::deque<Record> records;
    Version complete_since = 0;
    bool cleared = false;
  };

  // If some cannot be read, it forgets those, unless `accept_damage` throws.
  CommitIds(Log& log, const Manifest& manifest, size_t window,
            const std::function<void(const Error&)>& accept_damage);

  // The result of a commit with an id, unless it is new and may be run on the version `tip`.
  [[nodiscard]] std::optional<CommitResult> answer(const Commit& commit, Version tip,
                                                   const Pending& pending) const;
  void remember(const Pending& pending);
  // The outcomes in a saved record, up to that version.
  static Pending read(Bytes record, Version up_to);
  // Remembers those that it lacks of them, from the version `from` on.
  void adopt(Bytes record, Version from, Version up_to);
  // Of the newest id. They come in order, so none is missing between complete_since() and this.
  [[nodiscard]] Version newest() const { return window_.newest(); }
  static Version newest_in(Bytes record);
  // Every commit that was sent at this version or a later one is remembered, and no version since is missing
  // from the store's history.
  [[nodiscard]] Version complete_since() const { return std::max(complete_since_, window_.dropped_before()); }
  // The store has moved to this version without the commits on the way.
  void skip_to(Version version) { complete_since_ = std::max(complete_since_, version); }
  // For a tree that came from another node, on whose history these commits may not lie.
  void clear(Version version);
  [[nodiscard]] IdReach reach(Version tip) const { return {complete_since(), tip, window_.full(), gains_}; }
  // As StoreIds::read.
  std::optional<std::string> read_on(IdCursor& cursor, Version tip, size_t record_bytes) const;
  // It keeps them in order, so that the oldest still go first. They are in memory alone
  // until save_again().
  void merge(const HeldIds& others, Version tip);
  // The next checkpoint replaces the saved ids with those in memory.
  void save_again();

  // Whether so many are unsaved that a checkpoint is due. It needs no lock.
  [[nodiscard]] bool piled_up() const { return piled_up_; }
  // Of the window, in memory. It needs no lock either.
  [[nodiscard]] size_t bytes() const { return bytes_; }
  Capture capture();
  // Returns what the next header must name. Can be repeated after kNoSpace. The oldest ids beyond
  // `most_bytes` leave the disk, and are then in memory alone until save_again().
  SavedIds save(Capture& capture, uint64_t most_bytes);
  [[nodiscard]] uint64_t saved_bytes() const { return saved_slots_ * IdWindow::kSlotBytes; }
  // As save(), these are for the checkpoint alone. Whether that would let any go, and whether it has.
  [[nodiscard]] bool exceed(uint64_t most_bytes) const {
    return records_.size() > 1 && saved_bytes() > most_bytes;
  }
  [[nodiscard]] bool some_left_the_disk() const { return some_left_the_disk_; }
  // What save_again() would write.
  [[nodiscard]] uint64_t bytes_of_all() const { return window_.stored_bytes(); }
  void set_file_bytes(uint64_t bytes) { log_.set_segment_bytes(bytes); }
  void trim(const SavedIds& saved) { log_.trim(saved.start); }

 private:
  struct SavedRecord {
    LogOffset start;
    size_t slots;
    Version newest;
  };

  // The first sound one between the two, or else `end`.
  LogOffset next_record(LogOffset hole, LogOffset end);
  // Returns its number of slots.
  size_t load(Bytes record);
  void note_saved(LogOffset start, size_t slots, Version newest);

  Log& log_;
  size_t window_slots_;
  IdWindow window_;
  Version complete_since_;
  std::deque<Record> to_save_again_;
  std::string unsaved_;  // the record that follows those
  std::atomic<bool> piled_up_ = false;
  std::atomic<size_t> bytes_ = 0;
  bool cleared_ = false;
  Version merged_before_ = 0;  // the disk lacks earlier ids, since they came by merge()
  uint64_t gains_ = 0;
  uint64_t edition_ = 0;  // rises when the window is replaced

  std::deque<SavedRecord> records_;
  size_t saved_slots_ = 0;
  Version saved_since_ = 0;          // the disk lacks earlier ids, for want of room
  bool some_left_the_disk_ = false;  // that are still in memory
};

}  // namespace tidemark
