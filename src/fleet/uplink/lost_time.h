// Notices that the primary has lived through time that this follower's steady clock has not. A machine that
// was resumed from an image with its memory has lost the time since the image, and all that it showed then.
// A stopped process or a suspend loses none.
#pragma once

#include <optional>

#include "fleet/tuning.h"
#include "history/voucher.h"

namespace tidemark {

class LostTime {
 public:
  explicit LostTime(const FleetTuning& tuning) : tuning_(tuning) {}

  // For an authentic heartbeat that has just arrived. Returns the time lost, once for each loss.
  std::optional<Duration> shown_by(const Heartbeat& heartbeat, Instant now);
  // Only on the primary's own word that it made that heartbeat after `asked`. Delays then make up no loss.
  void compare_from(const Heartbeat& heartbeat, Instant asked);
  // Whether the last heartbeat calls for that, after a loss or before a slow clock adds up to one.
  [[nodiscard]] bool drifts() const { return drifts_; }

 private:
  const FleetTuning& tuning_;
  std::optional<std::pair<Heartbeat, Instant>> start_;
  bool drifts_ = false;
  bool told_ = false;  // of a loss since then
};

}  // namespace tidemark
