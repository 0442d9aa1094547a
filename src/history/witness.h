// A small file outside the data directory that says how far the node got, because a directory cannot know
// that it was replaced by an older copy. Thread-safe.
//
// It has three slots: one durable, one being synced, and one that takes writes. So a write needs no sync of
// its own, and a power loss can make the witness trail but cannot destroy it. Each slot is kept in two
// blocks, so that one bad sector cannot bring back an old version or restore id, or lift a fence.
#pragma once

#include <functional>
#include <mutex>
#include <optional>

#include "history/signed_header.h"

namespace tidemark {

// Why a node's data may lack versions that it has shown, though it has the witness's. The values are stored.
enum class Doubt : uint8_t {
  kNone = 0,
  kNeedsVoucher = 1,  // `shown` may be far too low, so only the primary can say what is safe
  kWasBehind = 2,     // the data once lacked `shown`, which may trail, and no voucher has come since
};

struct WitnessRecord {
  DatabaseId database{};
  uint64_t node_id = 0;
  Point shown;  // the newest
  uint64_t restore_id = 0;
  std::optional<SignedHeader> header;  // the newest that a follower has shown
  bool primary = false;
  Doubt doubt = Doubt::kNone;
  bool just_restored = false;  // until a follower next starts, or a primary commits
  Version fenced_by = 0;       // a version that a follower proved and this primary lacks
  Version spent = 0;  // up to here, versions may have gone to commits that were lost with the end of the log
  // Since a follower's last voucher, over any number of runs: the version at which it began, and the first
  // that it served. The next voucher may show that its machine had been rolled back then.
  Version unvouched_start = 0;
  Version unvouched_served = 0;
};

// A restore id that the node never had, and above the one given, so that the later of two can be told.
uint64_t next_restore_id(uint64_t last, Environment environment);

class Witness {
 public:
  // Locks the witness of `directory`, which follows it if it was moved.
  // Throws kInvalid if it is locked, of an unknown format or misplaced.
  Witness(Disk& disk, const Path& state_directory, const Path& directory);

  // Nothing if it is missing, unreadable or about another database.
  [[nodiscard]] std::optional<WitnessRecord> read(const DatabaseId& database) const;
  // Durably. If it throws, read() is as before, and the disk may have either.
  void save(const WitnessRecord& witnessed);
  // Writes what `change` makes of the witness record, if it returns true. Durable after the next sync(), or
  // at once if more than the version shown has changed.
  void update(const std::function<bool(WitnessRecord&)>& change);
  void sync();
  // Durably, and never in place of kNeedsVoucher. Call it before giving up data, which leaves no trace in the
  // directory.
  void raise(Doubt doubt);

  [[nodiscard]] const Path& path() const { return path_; }
  // If there is no witness, the directory that this one is a copy of and that keeps it. Otherwise empty.
  [[nodiscard]] const Path& original() const { return original_; }

 private:
  void load(const Path& file);
  void write(const WitnessRecord& witnessed);
  void write_durably(const WitnessRecord& witnessed);

  Disk& disk_;
  Path directory_;
  Path path_;
  Path original_;
  std::unique_ptr<File> file_;
  std::mutex syncing_;  // taken before mutex_
  mutable std::mutex mutex_;
  std::optional<WitnessRecord> witnessed_;
  uint64_t sequence_ = 0;
  size_t live_slot_ = 0;
  size_t next_copy_ = 0;  // stays on a copy whose write failed, so that the other is not torn too
  // A slot that a failed write or sync has left in doubt is written again before the writes move on.
  enum class Live : uint8_t { kSynced, kWritten, kInDoubt };
  Live live_ = Live::kSynced;
};

}  // namespace tidemark
