// The slices that a source with the whole database feeds: the latest signed version of each, and its chains.
// It asks for a signature when a chain is due. Chains of one pace fall due together, so that all slices hold
// the same old version.
#pragma once

#include <map>

#include "fleet/source/step_chain.h"

namespace tidemark {

class SliceChains {
 public:
  struct Events {
    std::function<void(SliceId)> changed;  // as in StepChain
    std::function<void(const SignRequest&)> request;
  };

  SliceChains(const ChainHome& home, Events events) : home_(home), events_(std::move(events)) {}

  // The one without a pace lasts as long as any other of its slice.
  std::shared_ptr<StepChain> chain(SliceId id, Duration pace);
  // Null if there is none.
  [[nodiscard]] SealedPtr latest(SliceId id) const;
  // Whether its signature is long in coming.
  [[nodiscard]] bool overdue(SliceId id) const;
  [[nodiscard]] bool awaits(SliceId id) const { return awaited_since(id).has_value(); }
  [[nodiscard]] bool awaits_any() const;
  // A newer version of it is wanted, whatever its paces.
  void hurry(SliceId id);
  void lift_paces();
  // Their key has been retired.
  void forget_versions();
  // Whether this relay is behind the primary, or is being sent a body.
  void set_late(bool late) { late_ = late; }
  [[nodiscard]] bool late() const { return late_; }

  // Call it often, with the node's own version.
  void review(const SealedPtr& whole);
  // Its signature is asked for again no sooner than that.
  void defer_request(SliceId id, Instant until);
  // They are authentic, and of one version.
  void take(const std::vector<SealedPtr>& slices);

 private:
  struct Lane {
    std::shared_ptr<StepChain> chain;
    SealedPtr target;
    Instant due;

    // A chain's other owners are the feeds that follow it.
    [[nodiscard]] bool followed() const { return chain.use_count() > 1; }
    // Without a pace, signatures for the absent would come too often.
    [[nodiscard]] bool in_use() const {
      return followed() || (chain->pace() != Duration() && chain->serves_the_absent());
    }
  };
  struct Entry {
    std::map<Duration, Lane> lanes;  // by pace
    Instant used;
    Instant stale;  // when it gets a newer version even without followers
    bool hurried = false;
    std::optional<Instant> awaited_since;
    Instant next_request;

    [[nodiscard]] const SealedPtr& latest() const { return lanes.begin()->second.target; }
  };

  [[nodiscard]] std::optional<Instant> awaited_since(SliceId id) const;
  Entry& entry(SliceId id);
  Lane& lane(Entry& entry, SliceId id, Duration pace);
  // Returns whether it needs a signature.
  bool review(Entry& entry, const SlicePtr& slice, const SealedPtr& whole);
  void aim(Lane& lane, SealedPtr target);
  void limit_holds();
  void spare_last_signed(const SealedPtr& whole);
  void hold(Version version);
  void let_go(Version version);

  const ChainHome& home_;
  const FleetContext& context_ = home_.context;
  const Events events_;
  std::map<SliceId, Entry> entries_;
  std::map<Version, std::shared_ptr<void>> holds_;
  std::optional<Position> last_signed_;
  size_t unpaced_ = 0;  // slices that are followed without a pace
  bool late_ = false;
};

}  // namespace tidemark
