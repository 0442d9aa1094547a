// The side of a member that is not the primary: it takes entries, answers for those that it has synced, and
// gets a refill when they do not reach back to its store.
#pragma once

#include "group/id_exchange.h"
#include "group/parcel.h"
#include "group/refill_in.h"

namespace tidemark::group {

class Standby {
 public:
  // `current_at` is when its data was last known to be the newest.
  Standby(Core& core, IdExchange& ids, Instant current_at) : core_(core), ids_(ids), current_at_(current_at) {
    // It may have been the primary.
    core.recollection.note(core.self.run, core.log.last());
  }
  // Before it is dropped.
  void stop_refill();

  void tick();
  // After the log was synced or applied further.
  void advance();
  // From the primary of the member's term.
  void take(const Process& from, const Append& append);
  void take(RefillPiece piece);
  void take(const AlreadySent& sent);
  void take(const JoinRefusal& refusal);

  // Null unless it has lately heard one that has a quorum.
  [[nodiscard]] const Process* primary() const;
  // Whether it has lately heard one, with a quorum or without.
  [[nodiscard]] bool is_called() const {
    return primary_.id != 0 && silence() < core_.context.tuning.silence;
  }
  [[nodiscard]] bool primary_serves() const { return primary() != nullptr && primary_serves_; }
  [[nodiscard]] Duration silence() const { return core_.context.now() - heard_; }
  // It has all that had been committed by then.
  [[nodiscard]] Instant current_at() const { return current_at_; }
  // Whether entries alone cannot bring it further.
  [[nodiscard]] bool needs_refill() const;
  // Whom it may ask for a damaged page, or null.
  [[nodiscard]] const Process* page_holder() const;
  // Whether the primary's log contradicts entries that it must keep.
  [[nodiscard]] bool forked() const { return forked_; }
  // Why it is not in step, or nothing.
  [[nodiscard]] std::string trouble() const;

 private:
  // Returns where the primary should go on, if not after these.
  std::optional<Index> put_entries(const Append& append, std::span<const EntryPtr> entries);
  // Whether the primary's entry is another than one that this member must keep.
  [[nodiscard]] bool contradicts(const EntryId& entry) const;
  // The memory of the committed entries that wait for its store.
  [[nodiscard]] size_t backlog() const;
  // Whether so much waits for its store that it takes no more.
  [[nodiscard]] bool overfull() const;
  // A time by which the primary had not yet made it, or nothing if it does not tell.
  [[nodiscard]] std::optional<Instant> date_of(const Append& append) const;
  void look_for_a_later_run();
  void try_coordinator();
  void answer();
  [[nodiscard]] std::string why_no_primary() const;
  [[nodiscard]] bool may_refill() const;
  void review_repairs();
  void review_room();
  void review_refill();
  void review_reads();

  Core& core_;
  IdExchange& ids_;
  Process primary_;
  std::optional<IdReach> primarys_ids_;
  Term term_ = 0;  // of all that follows
  Instant heard_ = core_.context.now();
  uint64_t stamp_ = 0;
  bool primary_serves_ = false;
  bool primary_seeks_heir_ = false;
  ArrivingParcel parcel_;
  Index reached_ = 0;  // as in Append
  Index matched_ = 0;
  Index answered_ = 0;
  Instant answered_at_;
  bool owes_answer_ = false;
  std::optional<Index> retry_at_;
  std::optional<Instant> withheld_since_;
  Instant next_freeing_;
  bool forked_ = false;
  bool out_of_reach_ = false;  // of the primary's log

  const Instant began_ = core_.context.now();
  // Added to the clock that it sends, so that the echo of an earlier run's cannot pass for this one's.
  const uint64_t clock_offset_ = core_.context.fleet.environment.random.next();
  std::optional<std::pair<Index, Instant>> goal_;  // what the primary had committed, and by when
  Instant current_at_;
  const std::shared_ptr<bool> trying_coordinator_ = std::make_shared<bool>();
  Instant could_claim_until_;
  std::optional<RefillIn> refill_;
  Instant next_refill_;
  Instant next_repair_;  // by a refill
  size_t damaged_ = 0;   // pages
  bool asked_for_room_ = false;
  Instant short_of_room_until_;
  uint64_t room_before_refill_ = 0;
  std::string refill_failure_;
  std::string refused_;
  Instant refused_until_;
};

}  // namespace tidemark::group
