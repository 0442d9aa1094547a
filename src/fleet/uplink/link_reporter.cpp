#include "fleet/uplink/link_reporter.h"

#include "base/release.h"
#include "fleet/source/source.h"
#include "fleet/uplink/allowance.h"
#include "fleet/uplink/chatter.h"
#include "fleet/uplink/feed_receiver.h"
#include "fleet/uplink/history_watch.h"
#include "fleet/uplink/link_status.h"
#include "fleet/uplink/source_finder.h"

namespace tidemark {

Hello LinkReporter::hello(Ask ask) const {
  // A base shows the source its header.
  const Question question = parts_.history.own_question(!ask.want || !ask.want->base);
  return {.run = run_,
          .follower = describe(parts_.status.publish()),
          .pace_ms = to_millis(parts_.allowance.ration().pace),
          .max_bytes_per_second = parts_.allowance.ration().max_bytes_per_second,
          .ask = std::move(ask),
          .question = question,
          .list_held = parts_.source.fleet_list().known().list.revision,
          .cache_bytes = context_.replica.options().store.cache_bytes,
          .revoked = summarize(context_.revoked),
          .credit = parts_.allowance.credit(0)};
}

// With a pace it passes over the versions at which they are signed.
bool LinkReporter::gets_slices_signed() const {
  return parts_.above.signs_slices && parts_.allowance.ration().pace == Duration::zero() &&
         parts_.allowance.limits().pace == Duration::zero() &&
         parts_.follower.options().slice == kWholeDatabase;
}

FollowerReport LinkReporter::describe(const NodeStatus& status) const {
  const LinkView& view = parts_.status.view();
  const WireBytes bytes = context_.network.wire_bytes();
  // A follower that holds itself back would hold back whoever was sent to it.
  const bool offers = !relay_address_.empty() && !parts_.allowance.limits().any();
  const FollowerProgress progress = parts_.follower.progress();
  // Its long pace then only keeps it quiet, and excuses no lag.
  const bool spent = parts_.allowance.ration().spent();
  return {.row = {.name = context_.name,
                  .source = view.source,
                  .relay = relay_address_,
                  .state = status.state,
                  .lag_ms = status.lag_ms,
                  .bytes_received = bytes.received,
                  .bytes_sent = bytes.sent,
                  .transfer = view.transfer,
                  .pace_ms = spent ? to_millis(parts_.allowance.limits().pace) : status.pace_ms,
                  .release = std::string(release_name()),
                  .free_disk_bytes = status.free_disk_bytes,
                  .month_bytes = parts_.allowance.meter().shown_bytes(),
                  .budget_spent = spent,
                  .outlook = status.outlook},
          .progress = progress,
          .capacity = offers ? context_.tuning.max_children : 0,
          .children = parts_.source.load(),
          .round_trip_ms = parts_.call ? to_millis(parts_.call->round_trip) : 0,
          .quiet_ms = to_millis(parts_.chatter.quiet()),
          .run = run_,
          .anchored = parts_.finder.anchored(),
          .feeds_slices = gets_slices_signed(),
          .takes_patches = !parts_.allowance.limits().any() &&
                           parts_.follower.options().slice == kWholeDatabase &&
                           status.store.used_bytes > context_.tuning.caches_for_patches *
                                                         parts_.follower.options().store.cache_bytes};
}

void LinkReporter::say_farewell() const {
  FollowerReport farewell = describe(parts_.status.publish());
  farewell.row.state = NodeState::kAbsent;
  farewell.row.moved = true;
  parts_.call->send(Report{{std::move(farewell)}});
}

void LinkReporter::take_stamp(uint64_t stamp) {
  date_ = ReportDate{.pulse_stamp = stamp, .pulse_read_ms = to_millis(context_.now().time_since_epoch())};
}

void LinkReporter::acknowledge(const Ack& ack) const {
  if (acknowledges_) parts_.call->link->send(encode_ack(ack));
}

Message LinkReporter::encode_ack(Ack ack) const {
  ack.round_trip_ms = to_millis(parts_.call->round_trip);
  ack.cold = parts_.follower.cold();
  ack.patches_from = parts_.source.patches_lacked_from();
  return encode_frame(ack);
}

void LinkReporter::report(const NodeStatus& status) {
  const LinkView& view = parts_.status.view();
  const Instant now = context_.now();
  if (date_) date_->made_ms = to_millis(now.time_since_epoch());
  const Duration quiet = parts_.chatter.quiet();
  const bool challenges = parts_.follower.challenge().has_value();
  const Chatter::Due due =
      parts_.chatter.take_due({status.state, parts_.source.load(),
                               quiet > Duration() || parts_.above.hurry != 0 ? view.held : 0, quiet},
                              view.last_contact, challenges || !parts_.above.heartbeat);
  Report report{.date = date_};
  if (due.report || quiet == Duration::zero()) report.followers = parts_.source.roster().take_changes();
  if (due.report) report.followers.push_back(describe(status));
  std::vector<Message> frames;
  if (!report.followers.empty()) frames.push_back(encode_report(std::move(report), *parts_.call->link));
  if (due.ping) frames.push_back(encode_frame(parts_.status.ping()));
  if (!frames.empty() && !is_stalled(*parts_.call->link)) {
    if (parts_.receiver.owed_bytes() > 0 && acknowledges_)
      frames.push_back(encode_ack(parts_.receiver.take_acknowledgement()));
    parts_.call->link->send_together(std::move(frames));
  }
  if (!due.question) return;

  // The evidence is in the witness, which can be busy with the disk.
  if (status.state == NodeState::kInStep && !challenges && !parts_.history.beyond_primary() &&
      !parts_.history.jump_ahead())
    return;
  if (const Question question = parts_.history.own_question(parts_.history.beyond_primary());
      question.challenge || !question.evidence.empty())
    parts_.call->send(question);
  if (const auto attested = parts_.follower.attested()) parts_.call->send(Question{.evidence = {*attested}});
}

void LinkReporter::pulse_down(const std::optional<Heartbeat>& heartbeat) {
  last_pulse_down_ = context_.now();
  const NodeStatus status = parts_.status.publish();
  const LinkView& view = parts_.status.view();
  // Its pace excuses its lag, but not its followers'.
  const bool paced_back =
      status.state == NodeState::kInStep && from_millis(status.lag_ms) >= context_.tuning.in_step_lag;
  const NodeState state = paced_back ? NodeState::kCatchingUp : status.state;
  const bool fed = !view.source.empty() && (last_pulse_down_ <= view.hears_primary_until ||
                                            view.transfer.kind != TransferKind::kNone);
  // The pulse that comes with a welcome may have no heartbeat.
  const bool hears_primary =
      last_pulse_down_ <= view.hears_primary_until || parts_.above.follow_state == FollowState::kInStep;
  parts_.source.fleet_list().note_contact(!view.source.empty() && hears_primary);
  const bool advancing = state == NodeState::kCatchingUp || state == NodeState::kLoading;
  Pulse pulse = parts_.above;
  pulse.heartbeat = heartbeat;
  pulse.check_gap_ms = to_millis(parts_.status.check_gap());
  pulse.signs_slices = gets_slices_signed();
  // A relay without a source has no ancestors, so any node outside its subtree may become its follower.
  const Duration silence = last_pulse_down_ - view.last_contact - parts_.chatter.allowed_silence();
  if (!parts_.call || silence > context_.tuning.drop_limit) pulse.path.clear();
  pulse.path.push_back(context_.id);
  pulse.follow_state = state == NodeState::kInStep ? FollowState::kInStep
                       : fed && advancing          ? FollowState::kCatchingUp
                                                   : FollowState::kCutOff;
  if (parts_.call) pulse.round_trip_ms += to_millis(parts_.call->round_trip);
  parts_.source.broadcast(pulse);
}

void LinkReporter::keep_pulsing() {
  if (context_.now() - last_pulse_down_ > 2 * context_.tuning.heartbeat) pulse_down(std::nullopt);
}

}  // namespace tidemark
