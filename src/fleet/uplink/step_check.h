// A follower whose clocks all stood still cannot tell. Only a round trip to the primary that begins after a
// client has asked rules that out, so its status waits here for one.
#pragma once

#include <deque>

#include "fleet/context.h"

namespace tidemark {

class StepCheck {
 public:
  // `ask` sends the primary a challenge.
  StepCheck(const FleetContext& context, std::function<void()> ask)
      : context_(context), ask_(std::move(ask)) {}

  void await(Task done);
  // A challenge that was sent then has its voucher.
  void answered(Instant asked);
  // Whether a client has waited too long, and no voucher has come since.
  [[nodiscard]] bool overdue() const;
  // At each tick and voucher, once the status is up to date. Without a claim, nobody has to wait.
  void review(bool claims_step);

 private:
  const FleetContext& context_;
  const std::function<void()> ask_;
  std::deque<std::pair<Instant, Task>> waiting_;
  Instant asked_;
  Instant answered_;
  bool overdue_ = false;
};

}  // namespace tidemark
