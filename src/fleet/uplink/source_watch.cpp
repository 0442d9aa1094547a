#include "fleet/uplink/source_watch.h"

namespace tidemark {

void SourceWatch::begin_link() {
  received_ = 0;
  if (std::exchange(next_look_, std::nullopt)) ++futile_moves_;
}

SourceVerdict SourceWatch::judge(SourceFacts facts, Instant now, Instant last_data, bool pulses) {
  if (last_data < now) idle_ = now;
  if (facts.state == NodeState::kNoSpace || facts.state == NodeState::kFailed) excuse();
  if (facts.state == NodeState::kInStep) futile_moves_ = 0;
  facts.backlog = now - idle_;
  facts.futile_moves = futile_moves_;
  facts.without_data = now - last_data;
  facts.withheld = pulses ? last_pulse_ - std::max(excused_, last_data) : Duration();
  facts.making_a_body = now - excused_by_source_ <= context_.tuning.in_step_lag + facts.pace;
  const SourceVerdict verdict = judge_source(facts, context_.tuning);
  if (verdict.course == Course::kStay) next_look_.reset();
  return verdict;
}

bool SourceWatch::time_to_look(const SourceVerdict& verdict, Duration pace) {
  const Instant now = context_.now();
  if (!next_look_) {
    looks_ = 0;
    next_look_ = now + context_.jittered(verdict.patience);
  }
  if (now < *next_look_) return false;
  next_look_ = now + context_.jittered(stretched(pause_after_looks(++looks_, context_.tuning), pace));
  return true;
}

}  // namespace tidemark
