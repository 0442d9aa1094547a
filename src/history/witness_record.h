// What a node remembers of itself outside its data directory. Standing gives it meaning and makes every
// change of it, and WitnessFile stores it.
#pragma once

#include <optional>

#include "history/epoch_key.h"

namespace tidemark {

// Why a node may have shown more than its witness says. The values are stored.
enum class Doubt : uint8_t {
  kNone = 0,
  kNeedsVoucher = 1,  // `shown` may be far too low, so only the primary can say what is safe
  kWasBehind = 2,     // the data was once an old one, so the witness may be too
  kWasPrimary = 3,    // `shown` is exact, but other nodes may never have it, so it too needs a voucher
};

constexpr bool needs_voucher(Doubt doubt) {
  return doubt == Doubt::kNeedsVoucher || doubt == Doubt::kWasPrimary;
}

// How far a member's entries have been synced.
struct EntriesEnd {
  uint64_t files_id = 0;  // 0 for a node that never had any
  uint64_t offset = 0;

  bool operator==(const EntriesEnd&) const = default;
};

struct WitnessRecord {
  DatabaseId database{};
  uint64_t node_id = 0;
  uint64_t secret = 0;  // by which a follower proves that id
  Point shown;          // the newest
  uint64_t restore_id = 0;
  // The newest that a follower has shown, a recent one of a lone primary, or the one that fenced a member.
  std::optional<SignedHeader> header;
  EpochKey epoch_key{};  // of `shown`, if it made that as a lone primary
  bool primary = false;  // or a member
  Doubt doubt = Doubt::kNone;
  bool copied = false;         // this file is not the one that the node wrote, so all of it may be old
  bool just_restored = false;  // until a follower next starts, or a primary commits
  Version fenced_by = 0;       // a version that a follower proved and this primary lacks
  uint64_t fenced_by_epoch = 0;

  // Since a follower's last voucher, over any number of runs: the version at which it began, and the first
  // that it served. The next voucher may show that its machine had been rolled back then.
  Version unvouched_start = 0;
  Version unvouched_served = 0;

  Version spent = 0;           // up to here, versions may have gone to commits that this history lacks
  bool spent_answers = false;  // answers to commit ids were lost with them
  uint64_t log_end = 0;        // conflicts take no version, so only this shows that they are there
  uint64_t key_stamp = 0;      // of a primary's key file at its last start, which a copy of it does not have
  EntriesEnd entries_end;

  Version whole_from = 0;  // below this version it may have shown only a slice

  bool operator==(const WitnessRecord&) const = default;
};

}  // namespace tidemark
