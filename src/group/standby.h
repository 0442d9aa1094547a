// The side of a member that is not the primary: it takes entries, answers for those that it has synced, and
// gets a copy when they do not reach back to its store.
#pragma once

#include "group/copy_in.h"

namespace tidemark::group {

class Standby {
 public:
  // `current_at` is when its data was last known to be the newest.
  Standby(Core& core, Instant current_at) : core_(core), current_at_(current_at) {}
  // Before it is dropped.
  void stop_copy();

  void tick();
  // After the log was synced or applied further.
  void advance();
  // From the primary of the member's term.
  void take(const Contact& from, const Append& append);
  void take(CopyPiece piece);
  void take(const JoinRefusal& refusal) { refused_ = refusal.reason; }

  // Null unless it has lately heard one that has a majority.
  [[nodiscard]] const Contact* primary() const;
  [[nodiscard]] bool primary_serves() const { return primary() != nullptr && primary_serves_; }
  [[nodiscard]] Duration silence() const { return core_.context.now() - heard_; }
  // Since it last had all that a primary showed.
  [[nodiscard]] Duration lag() const;
  // Why it is not in step, or nothing.
  [[nodiscard]] std::string trouble() const;

 private:
  // Returns where the primary should go on, if not after these.
  std::optional<Index> put_entries(const Append& append);
  void compare_clocks(uint64_t stamp);
  void answer();
  void review_copy();

  Core& core_;
  Contact primary_;
  Term term_ = 0;  // of all that follows
  Instant heard_ = core_.context.now();
  uint64_t stamp_ = 0;
  bool primary_serves_ = false;
  Index matched_ = 0;
  Index answered_ = 0;
  Instant answered_at_;
  bool owes_answer_ = false;
  std::optional<Index> retry_at_;
  bool out_of_reach_ = false;  // of the primary's log

  // What to add to a stamp for the time at which it was made: the least that any append has suggested.
  std::optional<Duration> clock_gap_;
  std::optional<std::pair<Index, uint64_t>> goal_;  // what the primary showed, and its stamp
  std::optional<uint64_t> reached_;                 // the stamp of the last goal
  Instant current_at_;                              // before any in this term
  std::optional<CopyIn> copy_;
  Instant next_copy_;
  Instant next_repair_;
  std::string copy_failure_;
  std::string refused_;
};

}  // namespace tidemark::group
