// How a primary passes its place on: it chooses a successor, claims a term for it, and holds commits until
// that one has every entry.
#pragma once

#include "group/seat_keeper.h"

namespace tidemark::group {

struct Successor {
  Contact member;
  Term term = 0;
  Done<std::string> done;
};

class Switchover {
 public:
  // `resume` lets commits go on, after one that failed.
  Switchover(Core& core, const Roster& roster, const SeatKeeper& seats, std::function<void()> resume)
      : core_(core), roster_(roster), seats_(seats), resume_(std::move(resume)) {}

  // To the best standby, if `name` is empty.
  void begin(
      const std::string& name,
      Done<std::string> done = [](const std::expected<std::string, Error>& /*successor*/) {});
  // Tries again until then, since a short stall ends one try.
  void insist_on(const std::string& name, Instant until);
  void tick();
  void end(const Error& why);
  [[nodiscard]] bool under_way() const { return successor_ != nullptr; }
  [[nodiscard]] bool holds_commits() const { return successor_ && successor_->term != 0; }
  // Once the successor has every entry. The caller then resigns, and tells it.
  std::optional<Successor> take_successor();
  // The standby that is best placed to take over, of that name if one is given. Null if none is in step.
  [[nodiscard]] const Process* heir(const std::string& name = {}) const;

 private:
  void try_until(Instant until, const std::string& name, Done<std::string> done);
  void choose_successor();
  void pass_on_if_behind();
  [[nodiscard]] bool would_take_long(Index index) const;

  Core& core_;
  const Roster& roster_;
  const SeatKeeper& seats_;
  const std::function<void()> resume_;
  // Its id is 0 until it is chosen, and its term until that is claimed.
  std::shared_ptr<Successor> successor_;
  std::string name_;  // that was asked for
  const Index applied_at_first_ = core_.applied();
  Instant asked_at_;
  Instant choose_by_;
  Instant hand_over_by_;
  Instant insist_until_;
};

}  // namespace tidemark::group
