// What an Uplink tells others: its source, its own followers, and whoever asks for its status.
#include "base/release.h"
#include "fleet/uplink/uplink.h"

namespace tidemark {

LinkView Uplink::view() const {
  const std::scoped_lock lock(mutex_);
  return published_;
}

void Uplink::share_view() {
  view_.current_at = freshness_.current_at();
  view_.committed_at = freshness_.committed_at();
  view_.pace = options_.limits.pace + std::min(chatter_.quiet(), options_.limits.pace);
  view_.ration = ration_;
  view_.month = meter_.month();
  view_.month_bytes = meter_.bytes();
  view_.monthly_budget = options_.limits.monthly_bytes;
  view_.transfer = receiver_.transfer();
  view_.refusals = bases_refused_ + receiver_.refusals();
  const std::scoped_lock lock(mutex_);
  published_ = view_;
}

NodeStatus Uplink::publish() {
  share_view();
  NodeStatus status = follower_.status();
  add_link_status(status, view_, context_);
  return status;
}

void Uplink::sealed() {
  if (const SealedPtr newest = follower_.newest()) {
    freshness_.reach(newest->position, moment());
    view_.held = newest->position.version();
  }
  if (call_ && above_.hurry != 0) report(publish());
  source_.sealed();
  share_view();
}

void Uplink::take(const Question& question) {
  if (call_) call_->send(question);
}

void Uplink::take(const SignRequest& request) {
  if (call_) send_unless_stalled(*call_->link, encode_frame(request));
}

// With a pace it passes over the versions at which they are signed.
bool Uplink::gets_slices_signed() const {
  return above_.signs_slices && ration_.pace == Duration::zero() &&
         follower_.options().slice == kWholeDatabase;
}

// Being its own source tells this report from those of its followers.
std::optional<FollowerReport> Uplink::account() {
  const auto jump = jump_ahead();
  return FollowerReport{
      .row = {.name = context_.name, .state = NodeState::kOffline},
      .progress = {.follower_id = context_.id, .held = jump ? jump->point() : follower_.furthest()},
      .parent = context_.id};
}

Question Uplink::own_question(bool with_own_header) const {
  Question question{.challenge = follower_.challenge()};
  if (const auto evidence = follower_.evidence()) question.evidence.push_back(*evidence);
  if (const auto jump = jump_ahead()) question.evidence.push_back(jump->header);
  const SealedPtr newest = follower_.newest();
  if (const auto kept = follower_.proofs().header_beyond(newest ? &newest->position : nullptr))
    question.evidence.push_back(*kept);
  if (newest && with_own_header) question.evidence.push_back(newest->position.header);
  return question;
}

FollowerReport Uplink::describe(const NodeStatus& status) const {
  const WireBytes bytes = context_.network.wire_bytes();
  // A follower that holds itself back would hold back whoever was sent to it.
  const bool offers = !options_.listen.empty() && !options_.limits.any();
  const FollowerProgress progress = follower_.progress();
  return {.row = {.name = context_.name,
                  .source = view_.source,
                  .relay = options_.listen.empty() ? "" : options_.advertise,
                  .state = status.state,
                  .lag_ms = status.lag_ms,
                  .bytes_received = bytes.received,
                  .bytes_sent = bytes.sent,
                  .transfer = view_.transfer,
                  .pace_ms = status.pace_ms,
                  .release = std::string(release_name()),
                  .free_disk_bytes = status.free_disk_bytes,
                  .month_bytes = meter_.bytes()},
          .progress = progress,
          .capacity = offers ? context_.tuning.max_children : 0,
          .children = source_.load(),
          .bodies = source_.bodies(),
          .round_trip_ms = call_ ? to_millis(call_->round_trip) : 0,
          .quiet_ms = to_millis(chatter_.quiet()),
          .run = run_,
          .anchored = finder_.anchored(),
          .feeds_slices = gets_slices_signed(),
          .takes_patches = !options_.limits.any() && follower_.options().slice == kWholeDatabase &&
                           status.store.used_bytes >
                               context_.tuning.caches_for_patches * follower_.options().store.cache_bytes};
}

void Uplink::take_new_id() {
  if (std::exchange(new_id_taken_, true)) return;
  follower_.take_new_id([this](const std::expected<uint64_t, Error>& id) {
    context_.loop.post([this, id] {
      new_id_taken_ = id.has_value();
      if (!id) return;
      context_.id = *id;
      // Its source knows the link by the old id.
      if (call_) drop_source("this follower is a clone of another, and has taken a new id", false);
    });
  });
}

Message Uplink::encode_ack(Ack ack) const {
  ack.round_trip_ms = to_millis(call_->round_trip);
  ack.cold = follower_.cold();
  ack.patches_from = source_.patches_lacked_from();
  return encode_frame(ack);
}

void Uplink::report(const NodeStatus& status) {
  const Instant now = context_.now();
  if (date_) date_->made_ms = to_millis(now.time_since_epoch());
  const Duration quiet = chatter_.quiet();
  const bool challenges = follower_.challenge().has_value();
  const Chatter::Due due =
      chatter_.take_due({status.state, source_.load(), source_.bodies(),
                         quiet > Duration() || above_.hurry != 0 ? view_.held : 0, quiet},
                        view_.last_contact, challenges || !above_.heartbeat);
  Report report{.date = date_};
  if (due.report || quiet == Duration::zero()) report.followers = source_.roster().take_changes();
  if (due.report) report.followers.push_back(describe(status));
  std::vector<Message> frames;
  if (!report.followers.empty()) frames.push_back(encode_frame(report));
  if (due.ping) frames.push_back(encode_frame(ping()));
  if (!frames.empty() && !is_stalled(*call_->link)) {
    if (receiver_.owed_bytes() > 0 && !finishing_)
      frames.push_back(encode_ack(receiver_.take_acknowledgement()));
    call_->link->send_together(std::move(frames));
  }
  if (!due.question) return;

  // The evidence is in the witness, which can be busy with the disk.
  if (status.state == NodeState::kInStep && !challenges && !beyond_primary_ && !jump_ahead()) return;
  if (const Question question = own_question(beyond_primary_);
      question.challenge || !question.evidence.empty())
    call_->send(question);
}

void Uplink::pulse_down(const std::optional<Heartbeat>& heartbeat) {
  last_pulse_down_ = context_.now();
  const NodeStatus status = publish();
  // Its pace excuses its lag, but not its followers'.
  const bool paced_back =
      status.state == NodeState::kInStep && from_millis(status.lag_ms) >= context_.tuning.in_step_lag;
  const NodeState state = paced_back ? NodeState::kCatchingUp : status.state;
  const bool fed = !view_.source.empty() && (last_pulse_down_ <= view_.hears_primary_until ||
                                             view_.transfer.kind != TransferKind::kNone);
  // The pulse that comes with a welcome may have no heartbeat.
  const bool hears_primary =
      last_pulse_down_ <= view_.hears_primary_until || above_.follow_state == FollowState::kInStep;
  source_.fleet_list().note_contact(!view_.source.empty() && hears_primary);
  const bool advancing = state == NodeState::kCatchingUp || state == NodeState::kLoading;
  Pulse pulse = above_;
  pulse.heartbeat = heartbeat;
  pulse.signs_slices = gets_slices_signed();
  // A relay without a source has no ancestors, so any node outside its subtree may become its follower.
  const Duration silence = last_pulse_down_ - view_.last_contact - chatter_.allowed_silence();
  if (!call_ || silence > context_.tuning.drop_limit) pulse.path.clear();
  pulse.path.push_back(context_.id);
  pulse.follow_state = state == NodeState::kInStep ? FollowState::kInStep
                       : fed && advancing          ? FollowState::kCatchingUp
                                                   : FollowState::kCutOff;
  if (call_) pulse.round_trip_ms += to_millis(call_->round_trip);
  source_.broadcast(pulse);
}

}  // namespace tidemark
