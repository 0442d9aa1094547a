// A follower whose clocks all stood still cannot tell. Only a round trip to the primary that begins after a
// client has asked rules that out, so its status waits here for one.
#pragma once

#include <deque>

#include "fleet/context.h"
#include "fleet/link_limits.h"

namespace tidemark {

class StepCheck {
 public:
  // `ask` sends the primary a challenge.
  StepCheck(const FleetContext& context, std::function<void()> ask)
      : context_(context), ask_(std::move(ask)) {}

  // A quiet link can afford no check.
  static constexpr Duration kNever = std::chrono::hours(1);
  // The least time between checks on a link with those limits, which bounds what polling can cost it.
  static Duration gap_for(const LinkLimits& limits, bool quiet, const FleetTuning& tuning);
  void set_gap(Duration gap) { gap_ = gap; }
  // How long a client waits for its check. A round trip that leaves the follower in step fits in that.
  static Duration patience_for(Duration pace, const FleetTuning& tuning);
  void set_patience(Duration patience) { patience_ = patience; }

  void await(Task done);
  // The answer to its last challenge may have been lost with the link before.
  void begin_link() { asked_ = {}; }
  // A challenge that was sent then has its voucher.
  void answered(Instant asked);
  // Whether a client has waited too long, and no voucher has come since.
  [[nodiscard]] bool overdue() const;
  // At each tick and voucher, once the status is up to date. Without a claim, nobody has to wait.
  void review(bool claims_step);

 private:
  void ask_if_due();

  const FleetContext& context_;
  const std::function<void()> ask_;
  std::deque<std::pair<Instant, Task>> waiting_;
  Duration gap_{};
  Duration patience_ = context_.tuning.in_step_lag;
  Instant asked_;
  Instant answered_;
  bool overdue_ = false;
};

}  // namespace tidemark
