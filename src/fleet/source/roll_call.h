// A starting primary's question to the followers that it knew: does any hold a history that it lacks?
// It dials those that have an address, and the others call by themselves. A follower that was promoted
// meanwhile is among them, so either it is heard from, or the roll call takes its whole time.
#pragma once

#include <map>

#include "fleet/uplink/rival_probe.h"

namespace tidemark {

class RollCall {
 public:
  // Each follower's fleet address by its id, or "" if it has none.
  using Roll = std::map<uint64_t, std::string>;

  RollCall(const FleetContext& context, Roll roll, std::function<void(const Position&)> found);

  // That follower has called, or a relay has reported it.
  void hear(uint64_t follower_id) { missing_.erase(follower_id); }
  void tick() { rival_probe_.tick(); }
  // Whether all have been heard from, or the time is up.
  [[nodiscard]] bool over() const { return missing_.empty() || context_.now() >= deadline_; }
  [[nodiscard]] size_t missing() const { return missing_.size(); }

 private:
  const FleetContext& context_;
  const Instant deadline_;
  Roll missing_;
  RivalProbe rival_probe_;
};

}  // namespace tidemark
