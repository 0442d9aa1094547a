// Compares a follower's history with each that it hears of. It says when they have diverged, spreads word of
// a jump, and with several addresses moves to the latest history, though its source is content.
#pragma once

#include "fleet/uplink/rival_probe.h"

namespace tidemark {

class Follower;
class Source;
class SourceFinder;

class HistoryWatch {
 public:
  HistoryWatch(const FleetContext& context, Follower& follower, Source& source, SourceFinder& finder,
               const CallPtr& call, const std::vector<std::string>& addresses);

  void begin_link();
  void hear_of(const Position& position);
  // Tells this node's own followers of the latest jump that its data lacks.
  void spread_jump();
  // Where the source stands, as its Answer says. Returns false if that history has been abandoned. `forked`
  // is as in FeedReceiver.
  [[nodiscard]] bool take_answer(const std::optional<Position>& position, bool forked);
  void take_offer(const Offer& offer);
  // Of a pulse, if it had a new one.
  void take_heartbeat(const std::optional<Heartbeat>& heartbeat, const Point& held);
  void refused_by_primary(const std::string& address, const Position& position);
  void set_divergence(std::string divergence);
  // Keeps what a follower has shown, since it may be gone by the time that a primary can be told.
  void keep_evidence(const Question& question);

  // Visits the addresses other than the source's, as often as the pace allows.
  void look_elsewhere() { rival_probe_.tick(call_->address); }
  void set_pace(Duration pace);

  [[nodiscard]] Question own_question(bool with_own_header) const;
  // The latest that it has heard of, if its data lacks it.
  [[nodiscard]] std::optional<Position> jump_ahead() const;
  // As the last pulse had it.
  [[nodiscard]] bool beyond_primary() const { return beyond_primary_; }
  // Empty unless its history is not the primary's.
  [[nodiscard]] const std::string& divergence() const { return divergence_; }
  [[nodiscard]] uint64_t bases_refused() const { return bases_refused_; }

 private:
  void warn_source(const Position& position);
  void note_history(const Position& position);
  void found_elsewhere(const std::string& address, const std::optional<Position>& position);

  const FleetContext& context_;
  Follower& follower_;
  Source& source_;
  SourceFinder& finder_;
  const CallPtr& call_;

  RivalProbe rival_probe_;
  std::optional<Inquiry> warning_;  // to a source that has not heard of a jump
  Version source_jump_ = 0;         // the latest jump that the source is known to have taken
  bool beyond_primary_ = false;
  std::string divergence_;
  uint64_t bases_refused_ = 0;
  Point abandoned_;  // the last base counted for that reason
};

}  // namespace tidemark
