#include "fleet/source/old_steps.h"

namespace tidemark {

StepsAhead OldSteps::ahead_of(const std::optional<Position>& position) const {
  const SealedPtr& head = chain_.head();
  StepsAhead steps{.head = head, .pace = chain_.pace()};
  if (!position) return steps;
  const KeptSteps& kept = chain_.kept();
  const Version at = position->version();
  steps.next = kept.step_from(position->point());
  steps.recent = steps.next != nullptr && kept.in_reach(*steps.next);
  const auto found = std::ranges::find(loaded_, position->point(), &LiveStep::base);
  if (found != loaded_.end() && head && head->position.includes(found->target.point()))
    steps.loaded = &*found;
  steps.filed = loaded_for_ != at && kept.is_filed(at);
  steps.gap_is_new = kept.gap_is_new();
  steps.stuck = [this, at] { return chain_.stuck_before(at); };
  steps.backlog = [&kept, &head, at] { return kept.backlog(at, head ? head->position.version() : 0); };
  return steps;
}

void OldSteps::weigh(Version from) {
  busy_since_ = context_.now();
  weighing_ = chain_.kept().weigh(from, [this](const Weights& weights) {
    weights_ = weights;
    if (weights_->delta && chain_.head())
      weights_->delta->bytes += encode_frame(BodyStart{.offer = {chain_.head()->position}})->size();
    finish();
  });
}

void OldSteps::load(Version from) {
  busy_since_ = context_.now();
  loaded_for_ = from;
  chain_.kept().load(from, [weak = weak_from_this(), from](std::vector<LiveStep> steps) {
    const auto self = weak.lock();
    if (!self) return;
    // Each follower has its own copy, so it keeps no more than its link buffers.
    self->loaded_.clear();
    for (size_t bytes = 0; LiveStep & step : steps) {
      if (step.base.version < from || bytes >= 4 * self->context_.tuning.piece_bytes) continue;
      bytes += step.frame->size();
      self->loaded_.push_back(std::move(step));
    }
    self->finish();
  });
}

void OldSteps::finish() {
  busy_since_ = Instant::max();
  ready_();
}

}  // namespace tidemark
