// What an Uplink does with word of another history, and how one with several addresses comes to the latest,
// though its source is content.
#include <spdlog/spdlog.h>

#include "fleet/uplink/uplink.h"

namespace tidemark {

std::optional<Position> Uplink::jump_ahead() const {
  const SealedPtr newest = follower_.newest();
  return follower_.proofs().jump_after(newest ? newest->position.lineage->latest_jump() : 0);
}

void Uplink::hear_of(const Position& position) {
  // It would be passed on, and only its own followers may know a slice's ranges. Its header still fences.
  if (position.slice && position.slice->id() != follower_.options().slice) return;
  // Before any answer, since a promotion relies on that.
  if (!follower_.hear_of(position)) return;
  spread_jump();
  if (call_) call_->send(Question{.evidence = {position.header}});
}

void Uplink::spread_jump() {
  const auto jump = jump_ahead();
  if (!jump) return;
  source_.announce(*jump);
  const SealedPtr newest = follower_.newest();
  if (newest && jump->lineage->abandons(newest->position.point())) source_.withhold(newest->position.point());
}

// A header is enough to fence a primary, but a relay needs the lineage.
void Uplink::warn_source(const Position& position) {
  const auto jump = follower_.proofs().jump_after(position.lineage->latest_jump());
  if (!jump || call_->link->peer().is_primary || !jump->lineage->abandons(position.point())) return;
  warning_.emplace(context_, call_->address, jump, [this](const Inquiry::Reply&) { warning_.reset(); });
}

// The follower that showed it may be gone by the time that a primary can be told.
void Uplink::keep_evidence(const Question& question) {
  if (call_ && context_.now() <= view_.hears_primary_until) return;
  const SealedPtr newest = follower_.newest();
  for (const SignedHeader& header : question.evidence)
    follower_.proofs().take(header, newest ? &newest->position : nullptr);
}

void Uplink::note_history(const Position& position) {
  source_jump_ = std::max(source_jump_, position.lineage->latest_jump());
}

void Uplink::found_elsewhere(const std::string& address, const std::optional<Position>& position) {
  if (const SealedPtr newest = follower_.newest()) note_history(newest->position);
  if (position) hear_of(*position);
  if (!call_ || !position || position->lineage->latest_jump() <= source_jump_) return;
  spdlog::info("{} is on a later history than {}, so this follower moves", address, call_->address);
  take(Question{.evidence = {position->header}});
  finder_.follow({{address}});
  rival_probe_.look_again(context_.tuning.report_interval);
}

}  // namespace tidemark
