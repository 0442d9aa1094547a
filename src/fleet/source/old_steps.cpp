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
  steps.backlog = [this, at] { return chain_.backlog(at); };
  return steps;
}

void OldSteps::weigh(Version from) {
  busy_since_ = context_.now();
  const auto delta = std::make_shared<DeltaSurvey>(Floors(from));
  const Weights before{from, chain_.head()->position.version(), chain_.backlog(from).value_or(Backlog())};
  const auto done = [this, delta, before](const SealedPtr& last) {
    Weights& known = weights_.emplace(before);
    if (last) {
      known.to = last->position.version();
      known.steps = chain_.kept().backlog(known.from, known.to).value_or(known.steps);
      known.delta.emplace(delta->size()).bytes += encode_frame(BodyStart{.offer = {last->position}})->size();
    }
    finish();
  };
  weighing_ = chain_.surveyor().add(
      {[this] { return chain_.head(); }, std::bind_front(&DeltaSurvey::advance, delta), done});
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
