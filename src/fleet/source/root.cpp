#include "fleet/source/root.h"

#include <spdlog/spdlog.h>

#include "fleet/tree/source_choice.h"
#include "replica/primary/lost_page.h"

namespace tidemark {

Root::Root(const FleetContext& context, Primary& primary, const std::string& address)
    : context_(context),
      primary_(primary),
      revocations_(context),
      source_(context, revocations_, *this),
      mender_(context, primary, source_),
      rival_probe_(
          std::in_place, context, source_.fleet_list().known().primaries,
          RivalProbe::Pauses{.unanswered = 2 * context.tuning.redial, .answered = context.tuning.drop_limit},
          [this](const std::string& /*address*/, const std::optional<Position>& position) {
            if (position) confront(*position);
          }) {
  revocations_.on_growth([this] { note_revoked_tokens(); });
  mend_log(address.empty() || roll().empty());
  if (!address.empty()) feed(address);
  recall_followers();
  context.repeat(context.tuning.tick, [this] {
    if (start_mender_) start_mender_->tick();
    if (roll_call_) roll_call_->tick();
    review_roll_call();
    look_for_old_primary();
  });
}

void Root::feed(const std::string& address) {
  FleetList& list = source_.fleet_list();
  // Its file is damaged or missing, or the directory is from 0.1.0.
  if (list.known().list.revision.edition == 0) {
    for (const FollowerNote& note : primary_.follower_notes().all()) list.recall(note.follower_id, note.name);
  }
  list.lead();
  source_.sign_with(primary_.key());
  spdlog::info("feeding followers on {}", source_.listen(address));
  primary_.on_sealed([this](const SealedPtr&) { context_.loop.post([this] { source_.sealed(); }); });
  context_.repeat(context_.tuning.heartbeat, [this] { beat(); });
  context_.repeat(context_.tuning.tick, [this] {
    source_.tick();
    mender_.tick();
    tunnels_.tick();
  });
}

void Root::mend_log(bool alone) {
  if (Mending* mending = primary_.mending(); mending != nullptr && alone) {
    mending->go_on_alone();
    primary_.note_mending(mending->status());
  }
  if (primary_.mending() == nullptr) return call_the_roll();
  start_mender_.emplace(context_, primary_, revocations_, [this] {
    source_.divert({});
    call_the_roll();
  });
  source_.divert([this](std::unique_ptr<Link> link) { start_mender_->accept(std::move(link)); });
}

RollCall::Roll Root::roll() {
  RollCall::Roll roll;
  // A directory from 0.1.0 has only the notes.
  for (const FollowerNote& note : primary_.follower_notes().all()) roll[note.follower_id];
  const FollowerList& list = source_.fleet_list().known().list;
  for (const uint64_t id : list.forgotten) roll.erase(id);
  for (const auto& [id, follower] : list.followers) roll[id] = follower.address;
  return roll;
}

void Root::call_the_roll() {
  roll_call_.emplace(context_, roll(), [this](const Position& position) {
    confront(position);
    context_.loop.post([this] { review_roll_call(); });
  });
  review_roll_call();
}

void Root::review_roll_call() {
  if (!roll_call_ || !roll_call_->over()) return;
  if (const size_t missing = roll_call_->missing(); missing > 0) {
    spdlog::info("{} of the followers that this primary knew did not answer as it started", missing);
  }
  roll_call_.reset();
  primary_.stop_asking();
  for (const auto& [id, challenge] : std::exchange(unanswered_, {})) vouch(challenge);
}

void Root::confront(const Position& position) { take(Question{.evidence = {position.header}}); }

void Root::vouch(const Challenge& challenge) {
  if (roll_call_ && unanswered_.size() < kMostKnownFollowers) unanswered_[challenge.follower_id] = challenge;
  if (const auto voucher = primary_.vouch(challenge)) source_.deliver(*voucher);
}

void Root::beat() {
  if (const SealedPtr newest = primary_.newest()) last_position_ = newest->position;
  const bool cut_off = primary_.may_be_replaced();
  advise_to_look_elsewhere(cut_off);
  source_.broadcast({.heartbeat = primary_.heartbeat(),
                     .follow_state = cut_off ? FollowState::kCutOff : FollowState::kInStep,
                     .hurry = hand_over_ ? 1U : 0U,
                     .trouble = describe_lost_pages(primary_),
                     .signs_slices = true});
}

// A follower leaves a relay that is cut off by itself, but never a primary. It moves only to a source that is
// in step.
void Root::advise_to_look_elsewhere(bool cut_off) {
  if (cut_off && context_.now() < next_advice_) return;
  advices_ = cut_off ? advices_ + 1 : 0;
  next_advice_ = context_.now() + pause_after_looks(advices_ / 2, context_.tuning);
  if (!cut_off) return;
  for (const FollowerRow& row : source_.roster().rows()) {
    if (source_.roster().source_of(row.id) == context_.id) source_.deliver(Move{row.id});
  }
}

void Root::hand_over(std::move_only_function<void(HandOver::Lacking)> done) {
  // One that has only just started may have acknowledged commits before its first seal.
  if (hand_over_ || !(primary_.newest() || primary_.status().ready) || rows().empty()) return done({});
  hand_over_.emplace(context_, source_, std::move(done));
  beat();
}

void Root::seek_proof() {
  const Instant asked = context_.now();
  if (const auto heartbeat = primary_.heartbeat()) source_.prove(*heartbeat, asked, {});
}

void Root::take(const Question& question) {
  if (const SealedPtr newest = primary_.newest()) last_position_ = newest->position;
  for (const SignedHeader& header : question.evidence) primary_.confront(header);
  if (question.challenge) vouch(*question.challenge);
}

void Root::take(const FollowerReport& follower) {
  if (follower.row.state == NodeState::kAbsent &&
      source_.fleet_list().known().list.forgotten.contains(follower.row.id))
    return source_.drop_row(follower.row.id);
  const bool present = follower.row.state != NodeState::kAbsent;
  if (present && roll_call_) roll_call_->hear(follower.row.id);
  if (present) review_roll_call();
  // Progress that the list has and the notes lack would be inherited at the next start, without its tag.
  FollowerReport listed = follower;
  listed.progress.vouched = present && primary_.hear(follower.row.name, follower.progress);
  source_.fleet_list().enrol(listed);
  note_slice(follower);
}

std::optional<Refusal> Root::refusal() {
  if (primary_.stands_by()) return Refusal{Code::kReadOnly, "that member is no longer the primary"};
  if (primary_.newest()) return std::nullopt;
  const NodeStatus status = primary_.status();
  if (status.state != NodeState::kFenced) return std::nullopt;
  return Refusal{Code::kFenced, "the primary is fenced: " + status.state_reason, last_position_};
}

}  // namespace tidemark
