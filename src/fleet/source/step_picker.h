// Chooses for one follower between a chain's old steps and a delta, and fetches the steps that are in files.
// journal/steps-or-a-delta.md and journal/kept-steps.md have the reasons.
#pragma once

#include "fleet/source/flow.h"
#include "fleet/source/step_chain.h"
#include "fleet/source/step_speed.h"
#include "transfer/delta_size.h"

namespace tidemark {

class Body;

class StepPicker : public std::enable_shared_from_this<StepPicker> {
 public:
  struct Pick {
    const LiveStep* step = nullptr;  // valid until the next call
    std::shared_ptr<Body> bridge;    // over a gap between steps. With neither, a body must go...
    bool pending = false;            // ...unless it is too early to say
  };

  // `ready` is called when a pending pick is worth asking for again.
  StepPicker(const FleetContext& context, StepChain& chain, const Flow& flow, uint64_t cache_bytes,
             std::function<void()> ready)
      : context_(context), chain_(chain), flow_(flow), cache_bytes_(cache_bytes), ready_(std::move(ready)) {}

  // `blind` says that the steps would go with their leaf patches.
  Pick next(const Point& at, Duration pace, bool blind);
  // Since when it has been weighing or fetching, or Instant::max().
  [[nodiscard]] Instant busy_since() const { return busy_.value_or(Instant::max()); }
  [[nodiscard]] bool reads_its_disk() const;
  [[nodiscard]] StepSpeed& speed() { return speed_; }
  // Whether the last pick was of a step that is out of the ring's reach, or of a bridge.
  [[nodiscard]] bool goes_by_old_steps() const { return goes_by_old_steps_; }

 private:
  // Of the ways from one version to the head.
  struct Weights {
    Version from = 0;
    Version to = 0;
    Backlog steps;
    std::optional<DeltaSize> delta;  // nothing if the tree cannot be read
  };

  // Nothing while it is being found out.
  std::optional<bool> prefers_steps(Version from, Duration pace);
  [[nodiscard]] bool blind_steps_do(Version from);
  [[nodiscard]] bool steps_plainly_do(Version from, const Backlog& steps) const;
  [[nodiscard]] bool steps_are_quicker(const Backlog& steps, const DeltaSize& delta, Duration pace) const;
  [[nodiscard]] unsigned step_pages_per_delta_page() const;
  // For a follower that reads its disk: the usual, or less if it has shown that its steps are slow.
  [[nodiscard]] unsigned gain_from_disk(unsigned usual) const;
  void weigh(Weights weights);
  Pick from_file(const Point& at);

  const FleetContext& context_;
  StepChain& chain_;
  const Flow& flow_;
  const uint64_t cache_bytes_;
  const std::function<void()> ready_;
  StepSpeed speed_{context_};
  std::optional<Instant> busy_;  // since
  bool goes_by_old_steps_ = false;
  Surveyor::Ticket weighing_;
  std::optional<Weights> weights_;
  // Steps are preferred until both of these have passed.
  Instant preferred_until_;
  Version preferred_to_ = 0;
  std::vector<LiveStep> loaded_;
  Version loaded_for_ = 0;
};

}  // namespace tidemark
