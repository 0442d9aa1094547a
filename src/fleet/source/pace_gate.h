// When a paced follower's turn comes. No pace has a chain of its own, since each chain holds an old version.
// A follower takes the chain of a shorter one, and gets at each turn all that this has gone on by.
#pragma once

#include "fleet/source/step_chain.h"

namespace tidemark {

// The longest of a few fixed paces, none over 10 s, that is within this one.
Duration chain_pace_for(Duration pace);

class PaceGate {
 public:
  explicit PaceGate(Duration pace) : pace_(pace) {}

  [[nodiscard]] Duration pace() const { return pace_; }
  // It counts from the last turn.
  void set_pace(Duration pace) { pace_ = pace; }
  // The next turn is due now.
  void lift() { last_turn_.reset(); }
  // Whether a follower that stands at that version may be sent more.
  [[nodiscard]] bool open(Version at, const StepChain& chain, Instant now) const;
  // It is being sent more. Unless its turn has begun, one begins, and lasts up to the chain's present head.
  void pass(Version at, const StepChain& chain, Instant now);

 private:
  Duration pace_;
  std::optional<Instant> last_turn_;  // when its head was current
  Version goal_ = 0;
};

}  // namespace tidemark
