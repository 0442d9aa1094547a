// An Uplink gathers the facts about its source for judge_source, and does what that decides.
#include "fleet/uplink/uplink.h"

namespace tidemark {

SourceFacts Uplink::source_facts(NodeState state) const {
  const Instant now = context_.now();
  const Instant last_data = receiver_.last_progress();
  const bool of_primary = call_->link->peer().is_primary;
  return {.state = state,
          .pace = ration_.pace,
          .in_transfer = receiver_.transfer().kind != TransferKind::kNone,
          .backlog = now - idle_,
          .at_stake = receiver_.time_in_chunk(),
          .futile_moves = futile_moves_,
          .depth = of_primary ? 0 : std::max<unsigned>(above_.path.size(), 1),
          .follow_state = above_.follow_state,
          .round_trip = call_->round_trip,
          .silence = now - view_.last_contact - quiet(),
          .without_data = now - last_data,
          .withheld = above_.heartbeat ? last_pulse_above_ - std::max(excused_, last_data) : Duration(),
          .making_a_body = now - excused_by_source_ <= context_.tuning.in_step_lag + ration_.pace};
}

void Uplink::review_source() {
  const Instant now = context_.now();
  const uint64_t received = call_->link->wire_bytes().received;
  if (std::exchange(wire_received_, received) != received) view_.last_contact = now;
  if (receiver_.last_progress() < now) idle_ = now;
  source_.fleet_list().note(finder_.addresses_lead());
  NodeState state = publish().state;
  // No other source would get it further.
  const bool held_back = ration_.spending != Spending::kWithin && above_.follow_state == FollowState::kInStep;
  if (held_back || !ration_.takes_data()) state = NodeState::kInStep;
  if (state == NodeState::kNoSpace || state == NodeState::kFailed) excused_ = now;
  if (state == NodeState::kInStep) futile_moves_ = 0;

  const SourceVerdict verdict = judge_source(source_facts(state), context_.tuning);
  if (verdict.course == Course::kDrop) return drop_source(std::string(verdict.reason), false);
  if (verdict.course == Course::kSearch) {
    if (paused_) return;  // it is not reading, since it is greeting another
    view_.source.clear();
    set_trouble(fmt::format("its source, {}, has gone silent", call_->address));
    return finder_.search(call_->address, true);
  }
  if (finder_.searching()) finder_.stop();
  view_.source = call_->address;
  if (verdict.course != Course::kLookForAny) finder_.content();
  if (verdict.course == Course::kStay) return next_look_.reset();
  look_around(verdict);
}

void Uplink::look_around(const SourceVerdict& verdict) {
  const Instant now = context_.now();
  if (!next_look_) {
    looks_ = 0;
    next_look_ = now + context_.jittered(verdict.patience);
  }
  if (now < *next_look_) return;
  next_look_ = now + context_.jittered(pause_after_looks(++looks_, context_.tuning));
  const bool patient = verdict.course == Course::kLookForBetter;
  if (!patient) finder_.shun(call_->address);
  finder_.probe(call_->address, patient);
}

}  // namespace tidemark
