// Makes a step of a short delta that a relay receives, as after a change of primary. Without it the relay's
// steps would have a gap, and each follower that is still before that would need a body of its own.
#pragma once

#include "fleet/source/kept_steps.h"

namespace tidemark {

class StepBridge {
 public:
  explicit StepBridge(const FleetTuning& tuning) : most_bytes_(tuning.step_bytes / 2) {}

  // Null ends the body.
  void begin(const BodyStart* start);
  // Returns the step with its last piece.
  std::optional<LiveStep> take(const Piece& piece);

 private:
  const size_t most_bytes_;
  std::optional<Offer> offer_;
  std::vector<std::string> chunks_;
  size_t bytes_ = 0;
};

}  // namespace tidemark
