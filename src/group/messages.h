// What members say to each other. Any message may be lost. docs/internals/group-protocol.md has the rules.
#pragma once

#include <algorithm>
#include <variant>

#include "fleet/slice_news.h"
#include "group/entry.h"
#include "history/position.h"
#include "io/speed_trial.h"
#include "replica/known_fleet.h"
#include "store/id_reach.h"
#include "store/room_policy.h"
#include "transfer/floors.h"

namespace tidemark::group {

// From a member that hears no primary.
struct Join {
  // These matter only while it, or the receiver, has no log.
  std::string group_name;
  std::vector<std::string> members;  // as in GroupContext
  bool may_found = false;

  Version stored = 0;
  Place end;          // of its log, if that gives it a seat
  Version shown = 0;  // by its witness, which may have outlived the store

  static auto fields(auto& v) {
    return std::tie(v.group_name, v.members, v.may_found, v.stored, v.end, v.shown);
  }
};

// Tells a member without a log the sender's group, and which id to use there.
struct Seating {
  RunId to = 0;
  MemberId seat = 0;
  Place end;            // of the sender's log
  Version version = 0;  // there

  static auto fields(auto& v) { return std::tie(v.to, v.seat, v.end, v.version); }
};

struct JoinRefusal {
  RunId to = 0;
  std::string reason;
  Place committed;

  static auto fields(auto& v) { return std::tie(v.to, v.reason, v.committed); }
};

struct VoteRequest {
  uint64_t poll = 0;    // if set, it only asks whether a vote would be granted, and binds nobody
  Place end;            // of the candidate's log
  Version version = 0;  // there
  Term released = 0;    // the primary of this term has stopped answering reads
  bool forced = false;
  Chain chain = 0;  // at `end`

  static auto fields(auto& v) { return std::tie(v.poll, v.end, v.version, v.released, v.forced, v.chain); }
};

// That run has had the entries up to that one. See Recollection.
struct Reach {
  RunId run = 0;
  Index index = 0;

  static auto fields(auto& v) { return std::tie(v.run, v.index); }
};

struct Vote {
  RunId candidate = 0;
  uint64_t poll = 0;
  bool granted = false;
  Version stored = 0;           // by the voter
  EntryId end;                  // of its log, which it cannot compare with a longer one
  bool rival = false;           // its log has another entry where the candidate's ends
  std::vector<Reach> others{};  // with a vote that counts

  static auto fields(auto& v) {
    return std::tie(v.candidate, v.poll, v.granted, v.stored, v.end, v.rival, v.others);
  }
};

// The sender was told to take over, but the receiver holds more. It comes at each tick while the order lasts.
struct StandFor {
  RunId to = 0;
  bool force = false;
  uint64_t left_ms = 0;  // until the operator is refused

  static auto fields(auto& v) { return std::tie(v.to, v.force, v.left_ms); }
};

// A byte of the parcel that holds the entries after `previous` and up to `last`. See parcel.h.
struct ParcelPlace {
  Index previous = 0;
  Index last = 0;
  uint64_t offset = 0;

  static auto fields(auto& v) { return std::tie(v.previous, v.last, v.offset); }
  bool operator==(const ParcelPlace&) const = default;
};

struct ParcelPart {
  ParcelPlace place;
  std::string bytes;
  bool ends = false;
  bool may_go_bare =
      false;  // for the sender's link: the receiver can take the rest of its Append from the last

  static auto fields(auto& v) { return std::tie(v.place, v.bytes, v.ends); }
};

struct Append {
  MemberId to = 0;
  Index previous = 0;
  Term previous_term = 0;
  std::vector<EntryPtr> entries;
  bool oldest = false;  // the primary has no earlier entries
  Index shown = 0;      // committed, and readable on the primary
  // The primary's clock. Sending it back is a promise to grant no term for a while. 0 if it has no quorum.
  uint64_t stamp = 0;
  bool serving = false;
  bool alone = false;  // it commits without the others
  uint64_t echo = 0;   // the last Appended::clock that had come from this member, or 0
  Place committed;
  bool seeks_heir = false;  // it cannot go on, so the standby should see whether it could claim a term
  std::optional<IdReach> ids;
  Index everywhere = 0;            // synced by every seat
  bool withholds = false;          // the next entry, for want of room on the standby
  RoomWish wish;                   // of that entry, or of a commit that waits
  bool urgent = false;             // as Roster::waits_for()
  std::optional<ParcelPart> part;  // in place of entries
  Chain previous_chain = 0;
  std::vector<Chain> chains;  // of the entries
  Index reached = 0;          // no run of the receiver's seat is known to have got further
  Index answered = 0;         // as synced, by this run of it:
  RunId answered_by = 0;
  std::vector<Reach> others{};  // for whichever is the next primary

  static auto fields(auto& v) {
    return std::tie(v.to, v.previous, v.previous_term, v.entries, v.oldest, v.shown, v.stamp, v.serving,
                    v.alone, v.echo, v.committed, v.seeks_heir, v.ids, v.everywhere, v.withholds,
                    v.wish.bytes, v.wish.last_resort, v.urgent, v.part, v.previous_chain, v.chains, v.reached,
                    v.answered, v.answered_by, v.others);
  }
};

struct Appended {
  uint64_t stamp = 0;
  Index synced = 0;               // and the same as the primary's log
  std::optional<Index> retry_at;  // the last Append did not fit, and one that follows this index may
  bool fit = false;               // it could take over
  Version version = 0;            // at `synced`
  Index applied = 0;
  uint64_t clock = 0;        // the standby's, which means nothing to others
  bool could_claim = false;  // a term, as it has just made sure
  std::string trouble;       // why it can sync no entries, or nothing
  bool no_space = false;     // that is a full disk
  RoomOffer room;            // for entries after `synced`
  std::optional<IdReach> ids;
  ParcelPlace parcel;                // the first byte that it lacks, if it has a part of one
  EntryId end;                       // of its log
  bool takes_notes_in_parts = true;  // only a primary of 0.5.0 reads it
  bool forked = false;               // it keeps entries that the primary's log contradicts
  uint64_t restore_id = 0;

  static auto fields(auto& v) {
    return std::tie(v.stamp, v.synced, v.retry_at, v.fit, v.version, v.applied, v.clock, v.could_claim,
                    v.trouble, v.no_space, v.room.free, v.room.spare, v.room.held, v.ids, v.parcel, v.end,
                    v.takes_notes_in_parts, v.forked, v.restore_id);
  }
};

// A primary has stepped down.
struct HandOver {
  Term term = 0;  // that it has claimed for the receiver, or 0 if that is to poll
  Term released = 0;

  static auto fields(auto& v) { return std::tie(v.term, v.released); }
};

// Answers a request for a piece that was already sent for that `attempt`. It follows the piece on the same
// link, so one that still lacks the piece knows that it is lost, and not just slow, and makes a new attempt.
struct AlreadySent {
  uint64_t serial = 0;  // of the refill, or of the request for ids
  uint64_t piece = 0;
  uint64_t attempt = 0;

  static auto fields(auto& v) { return std::tie(v.serial, v.piece, v.attempt); }
  bool operator==(const AlreadySent&) const = default;
};

// So many make GroupTuning::piece_bytes.
constexpr unsigned kRefillChunksInAPiece = 8;
constexpr unsigned kMostRefillChunks = 8 * kRefillChunksInAPiece;

// A refill is a start, then pages, then commit ids.
struct RefillRequest {
  uint64_t refill = 0;
  uint64_t piece = 0;
  std::optional<Floors> floors;  // with piece 1
  unsigned chunks = 1;           // of pages, that the piece may have, or their worth of ids
  uint64_t attempt = 0;
  Version lacking = 0;  // it has the commit ids of earlier versions

  static auto fields(auto& v) {
    return std::tie(v.refill, v.piece, v.floors, v.chunks, v.attempt, v.lacking);
  }
};

struct RefillStart {
  Position position;
  uint64_t restore_id = 0;
  Base base;
  // The last version of each epoch in the entries that the primary has yet to apply.
  struct Logged {
    uint64_t epoch = 0;
    Version version = 0;

    static auto fields(auto& v) { return std::tie(v.epoch, v.version); }
  };
  std::vector<Logged> logged;

  static auto fields(auto& v) { return std::tie(v.position, v.restore_id, v.base, v.logged, v.base.chain); }
  [[nodiscard]] bool logs(const Point& point) const {
    return std::ranges::any_of(logged, [&](const Logged& each) {
      return each.epoch == point.epoch && each.version >= point.version;
    });
  }
};

struct RefillPages {
  std::vector<std::string> chunks;  // packed

  static auto fields(auto& v) { return std::tie(v.chunks); }
};

struct RefillIds {
  std::vector<std::string> records;
  Version complete_since = 0;
  bool last = false;

  static auto fields(auto& v) { return std::tie(v.records, v.complete_since, v.last); }
};

struct RefillFailure {
  std::string reason;

  static auto fields(auto& v) { return std::tie(v.reason); }
};

struct RefillPiece {
  uint64_t refill = 0;
  uint64_t piece = 0;
  std::variant<RefillFailure, RefillStart, RefillPages, RefillIds> content;

  static auto fields(auto& v) { return std::tie(v.refill, v.piece, v.content); }
};

// What the primary knows of its followers, for whoever takes over.
struct FleetNotes {
  KnownFleet fleet;
  std::string notes;  // FollowerNotes::encode()
  std::vector<IssuedToken> issued;
  std::string slices{};  // FollowerList::encode_slices(), then each issued token's prefixes

  static auto fields(auto& v) { return std::tie(v.fleet, v.notes, v.issued, v.slices); }
};

// Of FleetNotes, encoded and compressed. The next is sent once NotesHeld has come back.
struct NotesPart {
  uint64_t copy = 0;
  uint64_t offset = 0;
  std::string bytes;
  bool ends = false;

  static auto fields(auto& v) { return std::tie(v.copy, v.offset, v.bytes, v.ends); }
};

struct NotesHeld {
  uint64_t copy = 0;
  uint64_t bytes = 0;

  static auto fields(auto& v) { return std::tie(v.copy, v.bytes); }
};

// For one of the primary's damaged pages, as in Damage.
struct PageRequest {
  uint64_t serial = 0;
  std::string low;
  std::string high;
  Version birth = 0;
  std::string hash;

  static auto fields(auto& v) { return std::tie(v.serial, v.low, v.high, v.birth, v.hash); }
};

struct PageReply {
  uint64_t serial = 0;
  std::vector<std::string> chunks;  // none if it lacks the page
  bool final = false;               // it would then lack it later too

  static auto fields(auto& v) { return std::tie(v.serial, v.chunks, v.final); }
};

// From a member that is fenced, again and again. Or from one that may hold what the receiver lacks.
struct Fence {
  SignedHeader header;
  bool own = false;  // it is only the sender's newest, which nobody has judged

  static auto fields(auto& v) { return std::tie(v.header, v.own); }
};

// For the commit ids that a member has in memory.
struct IdRequest {
  uint64_t serial = 0;
  uint64_t piece = 0;
  uint64_t attempt = 0;

  static auto fields(auto& v) { return std::tie(v.serial, v.piece, v.attempt); }
};

struct IdPiece {
  uint64_t serial = 0;
  uint64_t piece = 0;
  std::optional<IdReach> reach;  // nothing if it cannot give them
  std::string record;            // empty after the last

  static auto fields(auto& v) { return std::tie(v.serial, v.piece, v.reach, v.record); }
};

// From a primary that has found its machine slow. The standby runs the same trial.
struct SpeedRequest {
  uint64_t serial = 0;

  static auto fields(auto& v) { return std::tie(v.serial); }
};

struct SpeedReport {
  uint64_t serial = 0;
  MachineSpeed speed;

  static auto fields(auto& v) { return std::tie(v.serial, v.speed.thousandths, v.speed.sync_micros); }
};

// Holds the place of a kind that is not in use.
struct FreeKind {
  static auto fields(auto& /*v*/) { return std::tie(); }
};

// A message's kind is its place in this list. The fields of a kind that 0.5.0 knows cannot change, and any
// other kind goes only to a member that Peers::speaks_0_6().
using Content =
    std::variant<Join, JoinRefusal, VoteRequest, Vote, Append, Appended, HandOver, RefillRequest, RefillPiece,
                 FleetNotes, PageRequest, PageReply, Fence, IdRequest, IdPiece, Seating, StandFor, FreeKind,
                 SliceNews, AlreadySent, NotesPart, NotesHeld, SpeedRequest, SpeedReport>;

struct GroupMessage {
  uint64_t group = 0;  // the id of its founder; 0 if the sender has yet to learn it
  Process from;
  Term term = 0;
  Content content;
  // The sender's last version that is committed, or 0 with an Append, which says more. Any message may be the
  // last that a member hears of its successor.
  Version committed = 0;

  static auto fields(auto& v) { return std::tie(v.group, v.from, v.term, v.content); }
  // A later release may add fields here. An earlier one passes over them.
  static auto added_fields(auto& v) { return std::tie(v.committed); }
};

}  // namespace tidemark::group
