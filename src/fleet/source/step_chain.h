// A chain of recent steps, each encoded once against the version before it and sent to many followers as the
// same bytes. A body always ends at the chain's head, so that its receiver can join the chain there.
#pragma once

#include <functional>
#include <map>

#include "fleet/context.h"
#include "fleet/frames.h"

namespace tidemark {

struct LiveStep {
  // `frame` is that step, encoded.
  static LiveStep of(const Step& step, LineagePtr lineage, Message frame, SlicePtr slice = {});

  Point base;
  Position target;
  Message frame;
  uint64_t pages = 0;  // that it makes
};

// The steps from some version up to the head.
struct Backlog {
  Duration age{};  // of the first
  uint64_t bytes = 0;
  uint64_t pages = 0;
};

class StepChain : public std::enable_shared_from_this<StepChain> {
 public:
  // With a pace, it makes a step at most that often. A `forwarding` chain makes none, and is given them.
  StepChain(const FleetContext& context, Duration pace, bool forwarding, std::function<void()> changed);

  [[nodiscard]] const SealedPtr& head() const { return head_; }
  [[nodiscard]] Duration pace() const { return pace_; }
  // Null if there is none.
  [[nodiscard]] const LiveStep* step_from(const Point& base) const;
  // Whether it is no older than the ring's reach and a pace.
  [[nodiscard]] bool in_reach(const LiveStep& step) const;
  // Nothing if a step on the way is missing. Nor if a relay has not got beyond it, since it may then be sent
  // a body that its followers can share.
  [[nodiscard]] std::optional<Backlog> backlog_from(const LiveStep& first) const;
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
  // A follower will go on from there, so those steps outstay the ring for a moment, as far as memory allows.
  void keep_from(Version base);
  void forget_steps();

 private:
  struct Entry {
    LiveStep step;
    Instant added;
    Instant kept_until;
  };

  void move_head(SealedPtr to);
  // Without a step, so that followers cross the gap with a body.
  void skip_to_newest();
  void encode_step();
  void trim();
  void count_gap(Version to);

  const FleetContext& context_;
  const Duration pace_;
  const bool forwarding_;
  const std::function<void()> changed_;
  SealedPtr head_;
  std::shared_ptr<void> hold_;  // of a head that stays for a whole pace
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
