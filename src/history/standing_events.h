// Everything that can change a node's Standing.
#pragma once

#include <variant>

#include "history/position.h"
#include "history/voucher.h"
#include "history/witness_record.h"
#include "io/environment.h"

namespace tidemark {

// The time and a random number, drawn by the caller so that the rules stay pure.
struct Draw {
  uint64_t unix_micros = 0;
  uint64_t random = 0;

  static Draw from(Environment environment) {
    return {environment.clock.unix_micros(), environment.random.next()};
  }
};

namespace event {

// Any node's

struct Created {
  Point first;
};
// The witness is not the file that the node wrote.
struct FoundCopied {};
// Before data is given up, which leaves no trace in the directory.
struct GivingUpData {};
// An operator's restore or promotion has made the data what it is.
struct Restored {
  bool primary = false;
  Point point;
  uint64_t restore_id = 0;
  std::optional<SignedHeader> header;
  Version spent = 0;    // a primary skips the versions up to here, and forgets its commit ids
  uint64_t new_id = 0;  // for a node that has none
  EpochKey epoch_key{};
};

// A follower's

struct FollowerStarted {
  std::optional<Position> data;
  uint64_t data_restore_id = 0;
  Draw draw;
  bool may_be_rolled_back = false;  // with its witness, for all that its machine remembers
  uint64_t new_secret = 0;          // for a node that has none
};
// That version is built. It has a new restore id if Standing called for one.
struct Advanced {
  Position tip;
  uint64_t restore_id = 0;
};
// That version is durable, and about to become current.
struct FollowerPublished {
  Position position;
  uint64_t restore_id = 0;
};
// An authentic answer to this run's challenge.
struct Vouched {
  Voucher voucher;
  std::optional<Position> tip;
  Draw draw;
};
// The same, to the challenge of a later link.
struct VouchedAgain {
  Voucher voucher;
  Version reported = 0;  // the furthest that this run had let the primary note
  Draw draw;
};
// Its clock has missed some time, as if it had been resumed from an image.
struct LostTime {
  Draw draw;
};
// After any of these, or once it stops asking. It begins to serve if it may, and then goes on.
struct Settled {
  std::optional<Position> current;
  bool asking = false;
  bool has_readers = true;  // not while a command catches it up
};
// It is about to leave versions whose key a rotation has overruled, perhaps for a lower one.
struct Overruled {
  Draw draw;
};
struct TookNewId {
  uint64_t id = 0;
};

// Those of a node that makes versions: a lone primary, a member or the library

// That version is durable, and about to become current.
struct Published {
  Point point;
  std::optional<uint64_t> log_end;
  std::optional<SignedHeader> header;
  EntriesEnd entries_end;
  EpochKey epoch_key{};
};
struct PrimaryStarted {
  Version version = 0;
  uint64_t log_end = 0;
  uint64_t key_stamp = 0;
};
// Commits that this history lacks may have had the versions up to this one.
struct VersionsSpent {
  Version up_to = 0;
};
// Another node has shown a signed version that this history neither has nor abandoned.
struct Contradicted {
  Version version = 0;
  uint64_t epoch = 0;
};
struct GroupContradicted {
  SignedHeader header;
};
// A rotation has overruled every key that can have signed what contradicted it.
struct FenceLifted {};
// A rotation has rewritten its key's file.
struct KeyReplaced {
  uint64_t key_stamp = 0;
};
struct BecameMember {
  uint64_t data_restore_id = 0;
  uint64_t new_id = 0;
};
struct FoundedGroup {};
// Once in a run. Unless it is sure to have all that it has shown, it takes a new restore id.
struct MemberShows {
  bool sure = false;
  Draw draw;
};
// It has learnt of a life that it has forgotten, and takes a new restore id.
struct MemberWentBack {
  uint64_t had = 0;  // the restore id of that life, if it is known
  Draw draw;
};
// A member is about to replace its data with the primary's.
struct TakingRefill {
  std::optional<Position> data;
  uint64_t data_restore_id = 0;
  Position target;
  uint64_t primary_restore_id = 0;
  bool first = false;  // from this group
  Draw draw;
};
// Whatever was lost has been accepted.
struct LibraryOpened {
  Version version = 0;
  uint64_t log_end = 0;
};

using Any =
    std::variant<Created, FoundCopied, GivingUpData, Restored, FollowerStarted, Advanced, FollowerPublished,
                 Vouched, VouchedAgain, LostTime, Settled, Overruled, TookNewId, Published, PrimaryStarted,
                 VersionsSpent, Contradicted, GroupContradicted, FenceLifted, KeyReplaced, BecameMember,
                 FoundedGroup, MemberShows, MemberWentBack, TakingRefill, LibraryOpened>;

}  // namespace event
}  // namespace tidemark
