#include "fleet/uplink/step_check.h"

#include <algorithm>

namespace tidemark {

Duration StepCheck::gap_for(const LinkLimits& limits, bool quiet, const FleetTuning& tuning) {
  if (!limits.any()) return {};
  if (quiet) return kNever;
  // So that checks take about a tenth of a low rate.
  constexpr uint64_t kBytesOfTenChecks = 3000;
  const uint64_t rate = limits.max_bytes_per_second;
  return std::clamp(from_millis(rate == 0 ? 0 : 1000 * kBytesOfTenChecks / rate), tuning.heartbeat,
                    tuning.report_interval);
}

Duration StepCheck::patience_for(Duration pace, const FleetTuning& tuning) {
  // Only a relay checks with a longer pace, and its clients cannot wait that long.
  return tuning.in_step_lag + std::min(pace, 2 * tuning.report_interval);
}

void StepCheck::await(Task done) {
  waiting_.emplace_back(context_.now(), std::move(done));
  // The others share the next.
  if (waiting_.size() == 1) ask_if_due();
}

void StepCheck::ask_if_due() {
  // The link may have fallen quiet while a client was waiting.
  if (context_.now() < asked_ + std::min(gap_, context_.tuning.report_interval)) return;
  asked_ = context_.now();
  ask_();
}

void StepCheck::answered(Instant asked) {
  answered_ = asked;
  overdue_ = false;
}

bool StepCheck::overdue() const {
  if (waiting_.empty() || waiting_.front().first <= answered_) return overdue_;
  return overdue_ || context_.now() - waiting_.front().first >= patience_;
}

void StepCheck::review(bool claims_step) {
  overdue_ = !claims_step && overdue();
  for (; !waiting_.empty() && (!claims_step || waiting_.front().first <= answered_); waiting_.pop_front())
    waiting_.front().second();
  if (!waiting_.empty() && waiting_.back().first > asked_) ask_if_due();
}

}  // namespace tidemark
