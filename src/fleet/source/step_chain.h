// A chain of recent steps, each encoded once against the version before it and sent to many followers as the
// same bytes. A body always ends at the chain's head, so that its receiver can join the chain there.
#pragma once

#include <functional>
#include <map>

#include "fleet/context.h"

namespace tidemark {

struct LiveStep {
  Point base;
  Position target;
  Message frame;
};

class StepChain : public std::enable_shared_from_this<StepChain> {
 public:
  // With a pace, it makes a step at most that often. A `forwarding` chain makes none, and is given them.
  StepChain(const FleetContext& context, Duration pace, bool forwarding, std::function<void()> changed);

  [[nodiscard]] const SealedPtr& head() const { return head_; }
  [[nodiscard]] Duration pace() const { return pace_; }
  // Null if there is none, or if it is older than the ring's reach and a pace, and the steps from there on
  // come to more than those bytes.
  [[nodiscard]] const LiveStep* step_from(const Point& base, uint64_t affordable_bytes) const;
  // The first within the ring's reach that begins at that version or later, or null.
  [[nodiscard]] const LiveStep* step_after(Version version) const;
  // How long a relay has had a step beyond its head without applying it, while the ring keeps it.
  [[nodiscard]] Duration lateness() const;

  // About what a follower has been sent, in all, to keep up with the chain. It wraps around.
  [[nodiscard]] uint64_t churn_bytes() const { return churn_bytes_; }

  // Moves the head toward `newest`, if it is time. Steps are made only if someone is `following`.
  void advance(const SealedPtr& newest, bool following);
  // The next step is due now.
  void lift_pace() { due_ = {}; }
  void add(LiveStep step);
  void forget_steps();

 private:
  struct Entry {
    LiveStep step;
    Instant added;
    uint64_t churn_before = 0;
  };

  [[nodiscard]] bool in_reach(const Entry& entry) const;
  void encode_step();
  void trim();
  void count_gap(Version to);

  const FleetContext& context_;
  const Duration pace_;
  const bool forwarding_;
  const std::function<void()> changed_;
  SealedPtr head_;
  SealedPtr newest_;
  bool encoding_ = false;
  Instant due_;
  std::optional<Instant> last_followed_;
  std::map<Version, Entry> steps_;  // by base
  size_t bytes_ = 0;
  uint64_t churn_bytes_ = 0;
  Version counted_ = 0;  // in churn_bytes_
};

}  // namespace tidemark
