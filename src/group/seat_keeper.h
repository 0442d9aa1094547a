// How a primary changes the config, one committed step at a time: it confirms runs, marks silent seats away,
// adds those that join, and does what an operator asks.
#pragma once

#include <set>

#include "group/roster.h"

namespace tidemark::group {

class SeatKeeper {
 public:
  SeatKeeper(Core& core, const Roster& roster, std::function<void(Entry)> append)
      : core_(core), log_(core.log), roster_(roster), append_(std::move(append)) {}

  // While `paused` it begins no step.
  void review(bool paused);
  void end_requests();
  // Whether a step is under way, and whether that leads to a confirmation.
  [[nodiscard]] bool busy() const { return aim_ != Aim::kNone; }
  [[nodiscard]] bool confirming() const { return aim_ == Aim::kConfirm; }

  // These end once the change is committed.
  void remove(const std::string& name, Done<void> done);
  void revoke(const std::string& name, Done<void> done);
  // As Config::note_forgetting().
  void forget(Forgetting forgetting, uint64_t edition_everywhere, Done<void> done);
  // Takes a SignedSlice's encoding.
  void define(std::string definition, Done<void> done);
  // Puts in the log those that this member alone has learnt, as from a follower.
  void share_revocations(const std::set<std::string, std::less<>>& names);

 private:
  enum class Aim : uint8_t { kNone, kConfirm, kOther };
  struct Request {
    std::function<std::optional<Config>()> step;  // nothing once it is carried out; may throw
    Done<void> done;
    Instant deadline;
    Index index = 0;  // of the config in which it is carried out
  };

  void ask(std::function<std::optional<Config>()> step, Done<void> done);
  void end_first(std::expected<void, Error> result);
  [[nodiscard]] std::optional<Config> requested_step();
  [[nodiscard]] std::optional<Config> confirming_step() const;
  [[nodiscard]] std::optional<Config> away_step() const;
  [[nodiscard]] std::optional<Config> noting_step() const;
  [[nodiscard]] std::optional<Config> revoking_step(std::set<std::string, std::less<>> names) const;
  [[nodiscard]] bool passes_trial(const Config& next);
  void announce(const Config& next) const;

  Core& core_;
  const GroupLog& log_;
  const Roster& roster_;
  const std::function<void(Entry)> append_;
  std::deque<Request> requests_;
  Aim aim_ = Aim::kNone;
  Index trial_ = 0;
  Instant trial_ends_;
  size_t revocations_shared_ = 0;
};

}  // namespace tidemark::group
