// Has this node lost anything, and may it serve? One pure state machine answers that for every role and the
// library. Its events are in standing_events.h, and docs/internals/history.md gives the reasons for its
// rules.
//
//                      Created                     Contradicted
//     kUnknown ----------------------> kLeading ----------------> kFenced
//        |                              |     \    GivingUpData
//        | FollowerStarted              |      '----------------> kCut
//        v                              v FollowerStarted
//   kNeedsVoucher <---- old data --- kWasPrimary
//        |                              |
//        '--------- caught up ----------+----> kSure
//                                       |        |
//                                  kWasBehind <--' old data, or a later note
//
// "Caught up" is with the version that a voucher calls current. From any state, FoundCopied leads to kCopied,
// and Restored to kLeading or kSure. A follower leaves kCopied by itself, as one with old data and under a
// new restore id. A lone primary leaves kCopied, kFenced and kCut only by Restored, or as a follower.
// FenceLifted also ends kFenced.
#pragma once

#include <string>

#include "history/standing_events.h"
#include "history/witness_record.h"

namespace tidemark {

// A restore id that the node never had, and above the one given, so that the later of two can be told.
uint64_t next_restore_id(uint64_t last, Draw draw);

// What kept the store from opening.
enum class StoreDamage : uint8_t {
  kNone,
  kLog,    // it may open without the end of its log
  kWhole,  // it does not open even so
};

struct FollowerFacts {
  StoreDamage damage = StoreDamage::kNone;
  std::optional<Position> data;  // only its point and lineage count, here and below
  bool asking = false;           // the fleet may yet answer, and its time for that is not up
};

struct PrimaryFacts {
  StoreDamage damage = StoreDamage::kNone;
  std::optional<Position> data;
  bool asking = false;
  uint64_t key_stamp = 0;
  Path witness_file;  // for messages
  Path original;      // likewise, as in WitnessFile
};

struct LibraryFacts {
  Version version = 0;
  uint64_t log_end = 0;
  std::string log_gap;                // why the replay ended early, if it did
  bool torn = false;                  // a power loss explains that
  Version versions_in_gap = 0;        // at most
  Version made_here = kVersionLimit;  // later versions were committed at another path
};

enum class Start : uint8_t {
  kServe,
  kAsk,        // show nothing until the asking ends
  kLoad,       // show nothing until more data or a voucher has come
  kMend,       // show nothing until the fleet has made up for the log
  kFence,      // show nothing until an operator acts
  kCutLog,     // go back to the last sound version
  kStartOver,  // throw the data away, and take a snapshot
  kExit,
};

struct StartDecision {
  Start action = Start::kServe;
  std::string reason;  // why it does not serve
};

// Versions that the next commit must leave out.
struct Skip {
  Version up_to = 0;
  bool forgets_ids = false;
};

class Standing {
 public:
  enum class State : uint8_t {
    kUnknown,  // it has no witness
    kCopied,
    // A primary's or a member's
    kLeading,
    kFenced,
    kCut,  // it has given up data, and no restore has finished since
    // A follower's, by its Doubt. The first is the library's too.
    kSure,
    kWasBehind,
    kWasPrimary,
    kNeedsVoucher,
  };

  // At the start of a run. A record of another database counts as none.
  Standing(const DatabaseId& database, const std::optional<WitnessRecord>& record);

  // The only way to change it. Aborts unless the step keeps the invariants.
  [[nodiscard]] Standing after(const event::Any& event) const;
  // The invariant that such a step breaks, or nothing.
  [[nodiscard]] std::string_view broken_by(const event::Any& event, const Standing& next) const;

  [[nodiscard]] State state() const;
  [[nodiscard]] bool was_follower() const { return known_ && !record_.primary; }
  // All zeros in kUnknown, but for the database.
  [[nodiscard]] const WitnessRecord& record() const { return record_; }
  // That it knows to have been given out, or that may have been.
  [[nodiscard]] Version highest_version() const;
  // The version after the last that it showed of a slice, or 0.
  [[nodiscard]] Version whole_from() const;
  // Whether the record of a follower or member includes all that was ever shown under its restore id.
  [[nodiscard]] bool knows_all_shown() const;

  // A node asks again whenever a fact changes, and does what it is told.
  [[nodiscard]] StartDecision as_follower(const FollowerFacts& facts) const;
  [[nodiscard]] StartDecision as_primary(const PrimaryFacts& facts) const;
  [[nodiscard]] StartDecision as_member(const std::optional<Position>& data) const;
  [[nodiscard]] StartDecision as_library(const LibraryFacts& facts) const;

  // Whether a primary's directory is the very one of its last run.
  [[nodiscard]] bool same_directory(uint64_t key_stamp) const;
  // For a primary whose last version is this one.
  [[nodiscard]] std::optional<Skip> skip_after(Version version) const;
  // Likewise, for a run that has only its disk's word for that. The version was made at `made_ms`.
  [[nodiscard]] Skip skip_at_start(Version version, uint64_t made_ms, Draw draw) const;
  // For a library that as_library() lets serve.
  [[nodiscard]] std::optional<Skip> skip_in_library(const LibraryFacts& facts) const;

  // The rest is of a follower's run.
  [[nodiscard]] bool serves() const { return run_.opened_at.has_value(); }
  [[nodiscard]] bool has_voucher() const { return run_.vouched.has_value(); }
  [[nodiscard]] const Point& promised() const { return run_.promised; }
  [[nodiscard]] uint64_t promised_restore_id() const { return run_.restore_id; }
  // Whether that version may lack one that it has shown, and so needs a new restore id.
  [[nodiscard]] bool may_leave_history(const Position& target) const;
  // Whether it is to begin serving that data, which may be older than what it showed before a rollback, and
  // so needs a new restore id.
  [[nodiscard]] bool may_step_back(const Position& data, bool asking) const;

  bool operator==(const Standing&) const = default;

 private:
  // All that a follower ever showed under this restore id is included in `promised`, or else it has a Doubt.
  struct Run {
    Point promised;
    uint64_t restore_id = 0;
    Version started_at = 0;        // as WitnessRecord::unvouched_start, which may not be written yet
    std::optional<Point> vouched;  // what the primary has called current
    std::optional<Version> opened_at;
    uint64_t first_new_id = 0;  // no earlier run had this restore id, or a higher one
    // Under lower restore ids it may have shown more than its witness says.
    std::optional<uint64_t> first_sure_id;

    bool operator==(const Run&) const = default;
  };

  [[nodiscard]] Doubt doubt_with(const std::optional<Position>& data) const;
  // A member's header is the one that fenced it, which may be a ship's.
  [[nodiscard]] bool shows_a_slice() const {
    return !record_.primary && record_.header && record_.header->slice_hash;
  }
  [[nodiscard]] bool may_have_shown_more() const;
  [[nodiscard]] bool voucher_covers(const Position& data) const;

  void take(const event::Created& created);
  void take(const event::FoundCopied& found);
  void take(const event::GivingUpData& giving_up);
  void take(const event::Restored& restored);
  void take(const event::FollowerStarted& started);
  void take(const event::Advanced& advanced);
  void take(const event::FollowerPublished& published);
  void take(const event::Vouched& vouched);
  void take(const event::VouchedAgain& vouched);
  void take(const event::LostTime& lost);
  void take(const event::Settled& settled);
  void take(const event::Overruled& overruled);
  void take(const event::TookNewId& took);
  void take(const event::Published& published);
  void take(const event::PrimaryStarted& started);
  void take(const event::VersionsSpent& spent);
  void take(const event::Contradicted& contradicted);
  void take(const event::GroupContradicted& contradicted);
  void take(const event::FenceLifted& lifted);
  void take(const event::KeyReplaced& replaced);
  void take(const event::BecameMember& became);
  void take(const event::FoundedGroup& founded);
  void take(const event::MemberShows& shows);
  void take(const event::MemberWentBack& went_back);
  void take(const event::TakingRefill& copy);
  void take(const event::LibraryOpened& opened);

  bool known_;
  WitnessRecord record_;
  Run run_;
};

}  // namespace tidemark
