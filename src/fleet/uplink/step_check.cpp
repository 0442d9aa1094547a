#include "fleet/uplink/step_check.h"

namespace tidemark {

void StepCheck::await(Task done) {
  waiting_.emplace_back(context_.now(), std::move(done));
  // The others share the next.
  if (waiting_.size() > 1) return;
  asked_ = context_.now();
  ask_();
}

void StepCheck::answered(Instant asked) {
  answered_ = asked;
  overdue_ = false;
}

bool StepCheck::overdue() const {
  if (waiting_.empty() || waiting_.front().first <= answered_) return overdue_;
  return overdue_ || context_.now() - waiting_.front().first >= context_.tuning.in_step_lag;
}

void StepCheck::review(bool claims_step) {
  overdue_ = !claims_step && overdue();
  for (; !waiting_.empty() && (!claims_step || waiting_.front().first <= answered_); waiting_.pop_front())
    waiting_.front().second();
  if (waiting_.empty() || waiting_.back().first <= asked_) return;
  asked_ = context_.now();
  ask_();
}

}  // namespace tidemark
