#include "fleet/uplink/link_status.h"

#include "fleet/uplink/allowance.h"
#include "fleet/uplink/chatter.h"
#include "fleet/uplink/feed_receiver.h"
#include "fleet/uplink/history_watch.h"

namespace tidemark {

LinkStatus::LinkStatus(const FleetContext& context, Follower& follower, const Allowance& allowance,
                       const Chatter& chatter, const FeedReceiver& receiver, const HistoryWatch& history,
                       StepCheck& step_check)
    : context_(context),
      follower_(follower),
      allowance_(allowance),
      chatter_(chatter),
      receiver_(receiver),
      history_(history),
      step_check_(step_check),
      view_{.month_bytes = allowance.meter().bytes(),
            .started = context.now(),
            .last_contact = context.now(),
            .trouble = "it has not reached a source yet"} {}

void LinkStatus::begin_link(const std::string& address) {
  view_.last_contact = view_.last_pulse = context_.now();
  view_.cut_off_above = false;
  view_.source = address;
  view_.figures = {};
  view_.trouble.clear();
  trouble_log_.end();
}

void LinkStatus::end_link(const std::string& address, const std::string& why) {
  view_.source.clear();
  view_.trouble = fmt::format("it lost its source, {}: {}", address, why);
  spdlog::warn("lost the source {}, and looking for one: {}", address, why);
}

void LinkStatus::set_trouble(std::string trouble) {
  trouble_log_.note(trouble, context_.now());
  view_.trouble = std::move(trouble);
}

void LinkStatus::take(Pulse& pulse, Duration round_trip) {
  if (pulse.heartbeat) {
    check_signature(*pulse.heartbeat);
    check_lost_time(*pulse.heartbeat);
  }
  const Instant now = context_.now();
  if (pulse.heartbeat && freshness_.take(*pulse.heartbeat, moment())) {
    newest_ = pulse.heartbeat->newest;
    heartbeat_due_ = now + context_.tuning.silence_limit + 4 * round_trip;
    view_.hears_primary_until = heartbeat_due_ + chatter_.quiet();
  } else {
    pulse.heartbeat.reset();
    // A promotion must hear from a quiet follower sooner than its next report.
    if (pulse.follow_state == FollowState::kCutOff && chatter_.quiet() > Duration())
      view_.hears_primary_until = std::min(view_.hears_primary_until, now);
  }
  view_.last_pulse = now;
  view_.cut_off_above = pulse.follow_state == FollowState::kCutOff;
  view_.trouble_above = pulse.trouble = plain_text(pulse.trouble);
  gap_above_ = from_millis(pulse.check_gap_ms);
  view_.depth = pulse.path.size() + 1;
}

void LinkStatus::take(const Dating& dating) {
  check_signature(dating.heartbeat);
  freshness_.take_earlier(dating.heartbeat, moment());
  share();
}

std::optional<Instant> LinkStatus::take(const Proof& proof, bool from_primary) {
  check_signature(proof.heartbeat);
  view_.figures = proof.link;
  check_lost_time(proof.heartbeat);
  const std::optional<Instant> asked = freshness_.take(proof, from_primary, moment());
  if (asked && from_primary) lost_time_.compare_from(proof.heartbeat, *asked);
  return asked;
}

bool LinkStatus::needs_voucher(Instant asked) const {
  return step_check_.overdue() || lost_time_.drifts() ||
         freshness_.needs_anchor(asked, chatter_.quiet(), moment());
}

bool LinkStatus::take(const Voucher& voucher) {
  const std::optional<Heartbeat> heartbeat = voucher.heartbeat();
  if (!heartbeat || !freshness_.awaits(voucher) || !voucher.signed_by(follower_.keys())) return false;
  check_lost_time(*heartbeat);
  if (const auto asked = freshness_.take(voucher, moment())) {
    lost_time_.compare_from(*heartbeat, *asked);
    step_check_.answered(*asked);
  }
  step_check_.review(publish().state == NodeState::kInStep);
  return true;
}

void LinkStatus::check_signature(const Heartbeat& heartbeat) const {
  if (!heartbeat.signed_by(follower_.keys()))
    fail(Code::kCorrupt, "a heartbeat is not signed by the primary");
}

void LinkStatus::check_lost_time(const Heartbeat& heartbeat) {
  if (const auto lost = lost_time_.shown_by(heartbeat, context_.now())) follower_.report_lost_time(*lost);
}

void LinkStatus::reach(const Position& held) {
  freshness_.reach(held, moment());
  view_.held = held.version();
}

void LinkStatus::allow_for_quiet() {
  if (Instant& until = view_.hears_primary_until; context_.now() <= until)
    until = std::max(until, heartbeat_due_ + chatter_.quiet());
}

Duration LinkStatus::check_gap() const {
  return std::max(gap_above_,
                  StepCheck::gap_for(allowance_.limits(), chatter_.quiet_by_pace(), context_.tuning));
}

void LinkStatus::share() {
  const LinkLimits& limits = allowance_.limits();
  view_.current_at = freshness_.current_at();
  view_.committed_at = freshness_.committed_at();
  view_.pace = limits.pace;
  view_.ration = allowance_.ration();
  const Duration gap = check_gap();
  step_check_.set_gap(gap);
  step_check_.set_patience(StepCheck::patience_for(limits.pace, context_.tuning));
  view_.checks_step = gap < StepCheck::kNever;
  view_.unconfirmed = step_check_.overdue();
  view_.month = allowance_.meter().month();
  view_.month_bytes = allowance_.meter().shown_bytes();
  view_.monthly_budget = limits.monthly_bytes;
  view_.transfer = forecaster_.steadied(receiver_.transfer());
  view_.divergence = history_.divergence();
  view_.refusals = history_.bases_refused() + receiver_.refusals();
  const std::scoped_lock lock(mutex_);
  shared_ = view_;
}

NodeStatus LinkStatus::publish() {
  share();
  NodeStatus status = follower_.status();
  add_link_status(status, view_, context_);
  return status;
}

void LinkStatus::forecast(NodeState state, Bytes parts) {
  forecaster_.take({.at = context_.now(),
                    .state = state,
                    .linked = !view_.source.empty(),
                    .pace = view_.ration.pace,
                    .limit = view_.limit,
                    .max_rate = view_.ration.max_bytes_per_second,
                    .held = view_.held,
                    .newest = newest_,
                    .transfer = receiver_.transfer(),
                    .target_epoch = receiver_.target_epoch(),
                    .bytes = receiver_.bytes_taken() + parts.size(),
                    .unapplied = receiver_.bytes_unapplied(),
                    .rest_of_step = rest_of_step(parts)});
  view_.outlook = forecaster_.outlook();
}

LinkView LinkStatus::shared_view() const {
  const std::scoped_lock lock(mutex_);
  return shared_;
}

}  // namespace tidemark
