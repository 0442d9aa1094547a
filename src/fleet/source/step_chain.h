// A chain of recent steps, each encoded once against the version before it and sent to many followers as the
// same bytes. A body ends at a version that was the chain's head, so that its receiver can join the chain
// there.
#pragma once

#include <functional>

#include "fleet/source/kept_patches.h"
#include "fleet/source/kept_steps.h"
#include "fleet/source/patch_history.h"

namespace tidemark {

// What all of a source's chains share.
struct ChainHome {
  const FleetContext& context;
  Spools& spools;
  const CacheBudget& budget;
  const PrimaryKey* key = nullptr;  // on the primary
};

class StepChain : public std::enable_shared_from_this<StepChain> {
 public:
  // With a pace, it makes a step at most that often. A `forwarding` chain makes none, and is given them.
  StepChain(const ChainHome& home, Duration pace, bool forwarding, std::function<void()> changed);

  [[nodiscard]] const SealedPtr& head() const { return head_; }
  [[nodiscard]] Duration pace() const { return pace_; }
  // When the head was the newest version.
  [[nodiscard]] Instant head_since() const { return head_since_; }
  // Since when it has been encoding a step, or Instant::max().
  [[nodiscard]] Instant busy_since() const { return encoding_.value_or(Instant::max()); }
  // Between steps: the pace, or less while that would make them too large.
  [[nodiscard]] Duration interval() const { return interval_; }
  [[nodiscard]] KeptSteps& kept() { return *kept_; }
  [[nodiscard]] const KeptSteps& kept() const { return *kept_; }
  [[nodiscard]] const std::shared_ptr<KeptPatches>& patches() const { return patches_; }
  // Whether it goes on for a follower that has left, whose return it would make cheaper.
  [[nodiscard]] bool serves_the_absent() const {
    return last_followed_ && kept_->serves_since(*last_followed_);
  }
  // Its last follower has gone to another chain.
  void forget_followers() { last_followed_.reset(); }
  // How long a relay has had a step beyond its head without applying it, while the ring keeps it.
  [[nodiscard]] Duration lateness() const;
  // Whether this relay has stopped short of that version, so that it has only steps to give from there.
  [[nodiscard]] bool stuck_before(Version version) const;

  // About what a follower has been sent, in all, to keep up with the chain. It wraps around.
  [[nodiscard]] uint64_t churn_bytes() const { return churn_bytes_; }

  // Moves the head toward `newest`, if it is time. Steps are made only if someone is `following`.
  void advance(const SealedPtr& newest, bool following);
  // The next step is due now.
  void lift_pace() { due_ = {}; }
  // A follower has got that far by other means. It will join by a delta, so the next step is due now.
  void hurry_to(Version version) { hurried_to_ = std::max(hurried_to_, version); }
  // Whether the next step is due before its time: for that, or since the head keeps too many old pages.
  [[nodiscard]] bool hurried() const;
  // For the chain of the whole database that has no pace.
  void keep_patches_in(PatchHistory& history) { history_ = &history; }
  void add(LiveStep step);
  void add(const StepPatches& patches);
  void forget_steps();

 private:
  void move_head(SealedPtr to);
  // Without a step, so that followers cross the gap with a body.
  void skip_to_newest();
  void encode_step();
  void fit_interval(size_t raw_bytes);
  void shorten_interval();
  void count_gap(Version to);

  const ChainHome& home_;
  const FleetContext& context_ = home_.context;
  const Duration pace_;
  const bool forwarding_;
  const std::function<void()> changed_;
  Duration interval_ = pace_;
  Instant may_lengthen_at_;
  SealedPtr head_;
  Instant head_since_;
  std::shared_ptr<void> hold_;    // of a head that stays for a whole pace
  double least_budget_used_ = 0;  // for old pages, since it was taken
  SealedPtr newest_;
  std::optional<Instant> encoding_;  // since
  Instant due_;
  Version hurried_to_ = 0;
  std::optional<Instant> last_followed_;
  const std::shared_ptr<KeptSteps> kept_ = std::make_shared<KeptSteps>(context_, home_.spools, head_, pace_);
  const std::shared_ptr<KeptPatches> patches_ = std::make_shared<KeptPatches>(context_, home_.budget);
  PatchHistory* history_ = nullptr;
  uint64_t churn_bytes_ = 0;
  Version counted_ = 0;  // in churn_bytes_
};

}  // namespace tidemark
