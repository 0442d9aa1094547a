// The client that commits. It keeps several calls in flight, and resends some commits that have an id,
// those with a SINCE across restores and promotions too.
#pragma once

#include <set>

#include "sim/cluster/machine.h"
#include "sim/model/history.h"

namespace tidemark::sim {

class Cluster;

class Writer {
 public:
  explicit Writer(Cluster& cluster) : cluster_(cluster) {}

  // Commits now and then, until it is paused.
  void resume();
  void pause() { active_ = false; }
  // Makes the next commit one with new values for this share of the keys.
  void plan_load(double share) { planned_load_ = share; }
  // Likewise, with nearly all values as they were.
  void plan_reload(double share) {
    draw_planned_ = &History::draw_reload;
    plan_load(share);
  }
  // As plan_load(), and waits for it.
  void load(double share);
  // Likewise, a commit that deletes this share of the keys.
  void purge(double share);
  [[nodiscard]] bool idle() const;
  // The newest commit that was acknowledged.
  [[nodiscard]] StateId acknowledged() const { return acknowledged_; }

 private:
  void tick();
  bool find_tip();
  void send(std::vector<StateId> ids, bool again);
  bool overtaken(StateId id);
  void excuse(const Error& error, bool disk_was_failing);
  void take_resent(StateId id, const Error& error, bool disk_was_failing);
  void take(StateId id, const CommitResult& result, bool again, bool disk_was_failing);

  Cluster& cluster_;
  bool active_ = false;
  bool ticking_ = false;
  double planned_load_ = 0;
  decltype(&History::draw_load) draw_planned_ = &History::draw_load;
  std::pair<const Machine*, uint64_t> connection_;  // with the machine's life
  std::optional<StateId> tip_;                      // if every call in flight succeeds
  std::vector<StateId> in_doubt_;                   // failed in a way that lets them take effect later
  size_t calls_in_flight_ = 0;
  StateId acknowledged_ = 0;
  std::vector<StateId> resendable_;
  std::set<StateId> conflicted_;      // with an id
  Version seen_ = 0;                  // in this life of the primary
  std::map<StateId, Version> since_;  // of the commits that were sent with an id
};

}  // namespace tidemark::sim
