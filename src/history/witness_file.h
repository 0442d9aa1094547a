// Stores a node's WitnessRecord outside its data directory, because a directory cannot know that it was
// replaced by an older copy, and notices when the same befalls this file. Thread-safe.
//
// Each change is durable before the call returns. It goes to the next of three slots, so a write that fails
// or tears leaves the one before it whole. Each slot is kept in two blocks, so that one bad sector cannot
// bring back an old version or restore id, or lift a fence. A change that only moves on, as nearly all do,
// takes one sync where any other takes two: it goes to the file's tally, and to a slot if it has a new
// header. A node that alone confirms commits also keeps a NamedTally, and without a new header syncs only
// that.
//
// An error is no answer: where the disk cannot tell whether this is a copy, or where the witness is, opening
// throws, and the next try finds what this one would have.
#pragma once

#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <mutex>

#include "history/named_tally.h"
#include "history/witness_slot.h"

namespace tidemark {

// What a group's member keeps beside its witness: its mark, its two live marks, and room for those.
std::array<Path, 4> marks_beside(const Path& witness);
bool has_marks_beside(Disk& disk, const Path& witness);

class WitnessFile {
 public:
  enum class Sync : uint8_t { kNow, kLater };

  // Locks the witness of `directory`, which follows it if it was moved, as do the marks.
  // Throws kInvalid if it is locked, of an unknown format or misplaced.
  WitnessFile(Disk& disk, const Path& state_directory, const Path& directory,
              std::shared_ptr<spdlog::logger> log = spdlog::default_logger());
  WitnessFile(const WitnessFile&) = delete;
  ~WitnessFile();

  // Whether a record was ever saved there. It needs no room and no descriptor.
  static bool was_used(Disk& disk, const Path& state_directory, const Path& directory);

  [[nodiscard]] std::optional<WitnessRecord> read() const;
  // For Witness. If it throws, the disk and read() may have either.
  void save(const WitnessRecord& record);
  // Why the last write failed, if it did.
  [[nodiscard]] std::optional<Error> trouble() const;
  // After a failed write, writes again, which throws while the disk is no better.
  void require_writable();
  // For one thread, now and then. Repeats whatever has failed, and after a change renews the canary.
  void look_after(Sync sync = Sync::kNow);
  // Soon after kLater. If a change came between, this has little left to write.
  void sync_renewal();
  [[nodiscard]] bool owes_sync() const { return renewal_unsynced_; }
  // At the end of a run. The destructor does it too.
  void close();
  // Notes in the directory where it is, so that this witness is found after a move. The first save() does
  // too.
  void adopt_directory();

  [[nodiscard]] Disk& disk() const { return disk_; }
  [[nodiscard]] const Path& path() const { return path_; }
  // If there is no witness, the directory that this one is a copy of and that keeps it. Otherwise empty.
  [[nodiscard]] const Path& original() const { return original_; }

 private:
  void load(const Path& file, const Path& last_ran_at);
  void move_from(const Path& former_file, const Path& former);
  Canary durable_canary(const Canary& kept = {});
  void renew_canary();
  // These need `writing_`.
  void count_copies(const WitnessRecord& next);
  void write_count();
  bool move_on(const WitnessRecord& record);
  bool raise_tally(const FileTally& tally, bool with_slot = true);
  void write(const WitnessRecord& record, Canary canary, bool closes = false);
  WitnessSlot write_slot(const WitnessRecord& record, Canary canary, bool closes = false);
  void note_saved(const WitnessRecord& record, const std::optional<WitnessSlot>& slot);
  void note_trouble(const Error& error);

  Disk& disk_;
  std::shared_ptr<spdlog::logger> log_;
  Path directory_;
  Path path_;
  Path original_;
  Path moved_from_;  // of a copy
  std::unique_ptr<File> file_;
  std::atomic<bool> adopted_ = false;
  std::atomic<bool> path_owed_ = false;

  std::mutex renewing_;  // before `writing_`
  Canary next_canary_;
  std::atomic<bool> renewal_unsynced_ = false;

  std::mutex writing_;
  WitnessSlot last_;  // with the counts for the next write
  NamedTally named_tally_{disk_, path_};
  bool renewed_ = false;  // the canary, in this run
  bool changed_under_canary_ = false;
  size_t next_slot_ = 0;
  size_t next_copy_ = 0;  // stays on a copy whose write failed, so that the other is not torn too

  mutable std::mutex mutex_;  // to change these takes both, so that no reader waits for the disk
  std::optional<WitnessRecord> record_;
  std::optional<Error> trouble_;
};

}  // namespace tidemark
