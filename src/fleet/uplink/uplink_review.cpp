// An Uplink gathers the facts about its source for judge_source, and does what that decides.
#include "fleet/uplink/uplink.h"

namespace tidemark {

void Uplink::review_source() {
  const Instant now = context_.now();
  if (watch_.hears(call_->link->wire_bytes().received)) view_.last_contact = now;
  source_.fleet_list().note(finder_.addresses_lead());
  NodeState state = publish().state;
  // No other source would get it further.
  const bool held_back = ration_.spending != Spending::kWithin && above_.follow_state == FollowState::kInStep;
  if (held_back || !ration_.takes_data()) state = NodeState::kInStep;

  const SourceFacts facts{
      .state = state,
      .pace = ration_.between_data(),
      .in_transfer = receiver_.transfer().kind != TransferKind::kNone,
      .at_stake = std::min(receiver_.time_in_chunk(), context_.tuning.absent_after / 2),
      .depth = call_->link->peer().is_primary ? 0 : std::max<unsigned>(above_.path.size(), 1),
      .follow_state = above_.follow_state,
      .round_trip = call_->round_trip,
      .silence = now - view_.last_contact - chatter_.allowed_silence()};
  const SourceVerdict verdict =
      watch_.judge(facts, now, receiver_.last_progress(), above_.heartbeat.has_value());
  // While it greets another it does not read, so it cannot tell.
  if (!paused_) call_->link->set_stalled(verdict.course == Course::kSearch);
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
  if (verdict.course == Course::kStay || !watch_.time_to_look(verdict, ration_.pace)) return;
  const bool patient = verdict.course == Course::kLookForBetter;
  if (!patient) finder_.shun(call_->address);
  finder_.probe(call_->address, patient);
}

}  // namespace tidemark
