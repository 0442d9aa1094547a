// A small file outside the data directory that says how far the node got, because a directory cannot know
// that it was replaced by an older copy. Thread-safe.
//
// Each change is durable before the call returns. It goes to the next of three slots, so a write that fails
// or tears leaves the one before it whole. Each slot is kept in two blocks, so that one bad sector cannot
// bring back an old version or restore id, or lift a fence.
#pragma once

#include <spdlog/spdlog.h>

#include <array>
#include <functional>
#include <mutex>
#include <optional>

#include "history/signed_header.h"

namespace tidemark {

// Why a node's data may lack versions that it has shown, though it has the witness's. The values are stored.
enum class Doubt : uint8_t {
  kNone = 0,
  kNeedsVoucher = 1,  // `shown` may be far too low, so only the primary can say what is safe
  kWasBehind = 2,     // the data was once an old one, and no voucher has come since
  kWasPrimary = 3,    // `shown` is exact, but other nodes may never have it, so it too needs a voucher
};

constexpr bool needs_voucher(Doubt doubt) {
  return doubt == Doubt::kNeedsVoucher || doubt == Doubt::kWasPrimary;
}

struct WitnessRecord {
  DatabaseId database{};
  uint64_t node_id = 0;
  Point shown;  // the newest
  uint64_t restore_id = 0;
  std::optional<SignedHeader> header;  // the newest that a follower has shown, or a recent one of a primary
  bool primary = false;
  Doubt doubt = Doubt::kNone;
  bool just_restored = false;  // until a follower next starts, or a primary commits
  Version fenced_by = 0;       // a version that a follower proved and this primary lacks
  Version spent = 0;  // up to here, versions may have gone to commits that were lost with the end of the log
  // Since a follower's last voucher, over any number of runs: the version at which it began, and the first
  // that it served. The next voucher may show that its machine had been rolled back then.
  Version unvouched_start = 0;
  Version unvouched_served = 0;
  // This file is not the one that the node wrote, so the node may have gone further than it says. Witness
  // sets it, with a Doubt. The role clears it once it has a new identity.
  bool copied = false;
  // Of the last list that a follower saved while commits waited for followers. A copy of its directory can
  // have the same version and an older list.
  uint64_t list_edition = 0;
  uint64_t list_serial = 0;
  // The newest that it had before it was restored or promoted, until it is as far again. This and
  // `doubt_accepted` bind only a follower, which a primary may yet become before its first commit.
  Point given_up;
  Version heard_jump = 0;  // the latest that a follower has heard of, and its data may lack
  // A follower was restored while it could not tell how far it had been, and has not been current since.
  bool doubt_accepted = false;
  // The rest is a single primary's. Conflicts take no version, so only its log's end shows that they are
  // there.
  uint64_t log_end = 0;
  bool spent_answers = false;  // answers to commit ids were lost with the `spent` versions
  uint64_t key_stamp = 0;      // of its key file at its last start, which tells its directory from a copy

  bool operator==(const WitnessRecord&) const = default;
};

// A restore id that the node never had, and above the one given, so that the later of two can be told.
uint64_t next_restore_id(uint64_t last, Environment environment);

// What a group's member keeps beside its witness: its mark, and then its two live marks.
std::array<Path, 3> marks_beside(const Path& witness);

class Witness {
 public:
  // Locks the witness of `directory`, which follows it if it was moved, as do the marks.
  // Throws kInvalid if it is locked, of an unknown format or misplaced.
  Witness(Disk& disk, const Path& state_directory, const Path& directory,
          std::shared_ptr<spdlog::logger> log = spdlog::default_logger());

  // Nothing if it is missing, unreadable or about another database.
  [[nodiscard]] std::optional<WitnessRecord> read(const DatabaseId& database) const;
  // Durably. If it throws, read() is as before, and the disk may have either.
  void save(const WitnessRecord& witnessed);
  // Likewise, what `change` makes of the witness record, if it returns true.
  void update(const std::function<bool(WitnessRecord&)>& change);
  // Why the last write failed, if it did.
  [[nodiscard]] std::optional<Error> trouble() const;
  // After a failed write, writes again, which throws while the disk is no better.
  void require_writable();
  // For one thread, now and then and at a stop. As require_writable(), and after a change it renews the seal.
  void look_after();
  // Durably, and never in place of kNeedsVoucher. Call it before giving up data, which leaves no trace in the
  // directory.
  void raise(Doubt doubt);

  [[nodiscard]] const Path& path() const { return path_; }
  // If there is no witness, the directory that this one is a copy of and that keeps it. Otherwise empty.
  [[nodiscard]] const Path& original() const { return original_; }

 private:
  void load(const Path& file);
  void move_from(const Path& former_file);
  void renew_seal();
  // These need `writing_`.
  void change_to(const WitnessRecord& witnessed);
  void write(const WitnessRecord& witnessed, uint64_t seal);

  Disk& disk_;
  std::shared_ptr<spdlog::logger> log_;
  Path directory_;
  Path path_;
  Path original_;
  Path moved_from_;  // in this run
  std::unique_ptr<File> file_;

  std::mutex writing_;
  uint64_t sequence_ = 0;
  uint64_t copies_ = 0;   // that have been run in its place
  uint64_t seal_ = 0;     // its stamp, or 0 while there is none to go by
  bool renewed_ = false;  // in this run
  bool changed_under_seal_ = false;
  bool older_format_ = false;  // until the first change or look_after()
  size_t next_slot_ = 0;
  size_t next_copy_ = 0;  // stays on a copy whose write failed, so that the other is not torn too

  mutable std::mutex mutex_;  // to change these takes both, so that no reader waits for the disk
  std::optional<WitnessRecord> witnessed_;
  std::optional<Error> trouble_;
};

}  // namespace tidemark
