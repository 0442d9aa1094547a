// Does for one follower what a plan asks about a chain's old steps: weighs them against a delta, and fetches
// those that are in files.
#pragma once

#include "fleet/plan/plan.h"
#include "fleet/source/step_chain.h"

namespace tidemark {

class OldSteps : public std::enable_shared_from_this<OldSteps> {
 public:
  // `ready` is called when either has been done.
  OldSteps(const FleetContext& context, StepChain& chain, std::function<void()> ready)
      : context_(context), chain_(chain), ready_(std::move(ready)) {}

  // For the catalog of a follower that stands there.
  [[nodiscard]] StepsAhead ahead_of(const std::optional<Position>& position) const;
  [[nodiscard]] const std::optional<Weights>& weights() const { return weights_; }
  // Instant::max() if it is doing neither.
  [[nodiscard]] Instant busy_since() const { return busy_since_; }
  void weigh(Version from);
  void load(Version from);
  void drop_loaded() { loaded_.clear(); }

 private:
  void finish();

  const FleetContext& context_;
  StepChain& chain_;
  const std::function<void()> ready_;
  Instant busy_since_ = Instant::max();
  Surveyor::Ticket weighing_;
  std::optional<Weights> weights_;
  std::vector<LiveStep> loaded_;
  Version loaded_for_ = 0;  // so that a file that cannot be read is tried once
};

}  // namespace tidemark
