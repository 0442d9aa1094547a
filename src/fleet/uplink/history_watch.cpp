#include "fleet/uplink/history_watch.h"

#include <spdlog/spdlog.h>

#include "fleet/source/source.h"
#include "fleet/uplink/source_finder.h"
#include "replica/follower/follower.h"

namespace tidemark {
namespace {

constexpr std::string_view kDivergedAdvice =
    "It keeps its data. Promote the most advanced follower, or restore the primary explicitly";

}  // namespace

HistoryWatch::HistoryWatch(const FleetContext& context, Follower& follower, Source& source,
                           SourceFinder& finder, const CallPtr& call,
                           const std::vector<std::string>& addresses)
    : context_(context),
      follower_(follower),
      source_(source),
      finder_(finder),
      call_(call),
      rival_probe_(context, addresses, {}, std::bind_front(&HistoryWatch::found_elsewhere, this)) {}

void HistoryWatch::begin_link() {
  source_jump_ = 0;
  beyond_primary_ = false;
  rival_probe_.look_again();
}

std::optional<Position> HistoryWatch::jump_ahead() const {
  const SealedPtr newest = follower_.newest();
  const Lineage none;
  return follower_.proofs().jump_after(newest ? *newest->position.lineage : none);
}

void HistoryWatch::hear_of(const Position& position) {
  // It would be passed on, and only its own followers may know a slice's ranges. Its header still fences.
  if (position.slice && position.slice->id() != follower_.options().slice) return;
  // Before any answer, since a promotion relies on that.
  if (!follower_.hear_of(position)) return;
  spread_jump();
  if (call_) call_->send(Question{.evidence = {position.header}});
}

void HistoryWatch::spread_jump() {
  const auto jump = jump_ahead();
  if (!jump) return;
  source_.announce(*jump);
  const SealedPtr newest = follower_.newest();
  if (newest && jump->lineage->abandons(newest->position.point())) source_.withhold(newest->position.point());
}

// A header is enough to fence a primary, but a relay needs the lineage.
void HistoryWatch::warn_source(const Position& position) {
  const auto jump = follower_.proofs().jump_after(*position.lineage);
  if (!jump || call_->link->peer().is_primary || !jump->lineage->abandons(position.point())) return;
  warning_.emplace(context_, call_->address, jump, [this](const Inquiry::Reply&) { warning_.reset(); });
}

bool HistoryWatch::take_answer(const std::optional<Position>& position, bool forked) {
  if (position) {
    note_history(*position);
    warn_source(*position);
  }
  const SealedPtr newest = follower_.newest();
  if (!newest && !forked) divergence_.clear();
  if (!position || !newest) return true;
  const Relation relation = relate(newest->position, *position, follower_.keys());
  if (relation == Relation::kAhead) return true;
  const bool same_history =
      relation == Relation::kSame || relation == Relation::kAncestor || relation == Relation::kOtherSlice;
  if (!same_history && !position->authentic(follower_.keys()))
    fail(Code::kCorrupt, "its version is not signed");
  if (relation == Relation::kSuperseding) return false;
  if (same_history || relation == Relation::kAbandoned) {
    divergence_.clear();
  } else {
    set_divergence(fmt::format("its version {} is not in the history of {}. {}", newest->position.version(),
                               call_->address, kDivergedAdvice));
  }
  return true;
}

void HistoryWatch::take_offer(const Offer& offer) {
  const SealedPtr newest = follower_.newest();
  if (newest && offer.base.none() &&
      relate(newest->position, offer.target, follower_.keys()) == Relation::kAbandoned &&
      abandoned_ != newest->position.point() && offer.target.authentic(follower_.keys())) {
    abandoned_ = newest->position.point();
    divergence_.clear();  // The source may have answered before it had a version to name.
    ++bases_refused_;
    source_.withhold(abandoned_);
    spdlog::warn("a restore or promotion abandoned version {}, so this follower takes a snapshot",
                 abandoned_.version);
  }
  hear_of(offer.target);
  note_history(offer.target);
}

void HistoryWatch::take_heartbeat(const std::optional<Heartbeat>& heartbeat, const Point& held) {
  // A relay may have had no primary to pass this node's base to, or another one than now.
  beyond_primary_ =
      heartbeat && (heartbeat->newest.epoch != held.epoch || heartbeat->newest.version < held.version);
  // It is on the running primary's own branch, though the source may have answered before it could say so.
  if (heartbeat && !beyond_primary_) divergence_.clear();
}

void HistoryWatch::refused_by_primary(const std::string& address, const Position& position) {
  const SealedPtr newest = follower_.newest();
  if (!newest) return;
  if (const Relation relation = relate(newest->position, position);
      relation == Relation::kAhead || relation == Relation::kForked) {
    set_divergence(fmt::format("it holds version {}, which the primary at {} has lost. {}",
                               newest->position.version(), address, kDivergedAdvice));
  }
}

void HistoryWatch::set_divergence(std::string divergence) {
  if (divergence_.empty()) {
    spdlog::error("this follower has diverged: {}", divergence);
    ++bases_refused_;
  }
  divergence_ = std::move(divergence);
}

void HistoryWatch::keep_evidence(const Question& question) {
  const SealedPtr newest = follower_.newest();
  for (const SignedHeader& header : question.evidence)
    follower_.proofs().take(header, newest ? &newest->position : nullptr);
}

Question HistoryWatch::own_question(bool with_own_header) const {
  Question question{.challenge = follower_.challenge()};
  if (const auto evidence = follower_.evidence()) question.evidence.push_back(*evidence);
  if (const auto jump = jump_ahead()) question.evidence.push_back(jump->header);
  const SealedPtr newest = follower_.newest();
  if (const auto kept = follower_.proofs().header_beyond(newest ? &newest->position : nullptr))
    question.evidence.push_back(*kept);
  if (newest && with_own_header) question.evidence.push_back(newest->position.header);
  return question;
}

void HistoryWatch::note_history(const Position& position) {
  source_jump_ = std::max(source_jump_, position.lineage->latest_jump());
}

void HistoryWatch::set_pace(Duration pace) {
  const Duration between_visits = stretched(context_.tuning.drop_limit, pace);
  rival_probe_.set_pauses({std::max(between_visits, pace), std::max(3 * between_visits, pace)});
}

void HistoryWatch::found_elsewhere(const std::string& address, const std::optional<Position>& position) {
  const SealedPtr newest = follower_.newest();
  if (newest) note_history(newest->position);
  if (position) hear_of(*position);
  if (!call_ || !position) return;
  // The higher jump need not be the later, since a clock chose it.
  const bool higher = position->lineage->latest_jump() > source_jump_;
  const bool displaces = newest && newest->position.lineage->latest_jump() == source_jump_ &&
                         position->lineage->abandons(newest->position.point());
  if (!higher && !displaces) return;
  call_->send(Question{.evidence = {position->header}});
  if (newest && !position->explains(newest->position.point())) return;
  spdlog::info("{} is on a later history than {}, so this follower moves", address, call_->address);
  finder_.follow({{address}}, /*patient=*/true);
  rival_probe_.look_again(context_.tuning.report_interval);
}

}  // namespace tidemark
