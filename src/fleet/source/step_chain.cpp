#include "fleet/source/step_chain.h"

#include <spdlog/spdlog.h>

#include "fleet/frames.h"
#include "fleet/source/encoding.h"

namespace tidemark {

StepChain::StepChain(const FleetContext& context, Duration pace, bool forwarding,
                     std::function<void()> changed)
    : context_(context), pace_(pace), forwarding_(forwarding), changed_(std::move(changed)) {}

bool StepChain::in_reach(const Entry& entry) const {
  return context_.now() - entry.added <= context_.tuning.ring_reach + pace_;
}

const LiveStep* StepChain::step_from(const Point& base, uint64_t affordable_bytes) const {
  const auto found = steps_.find(base.version);
  if (found == steps_.end() || found->second.step.base != base) return nullptr;
  const Entry& entry = found->second;
  return in_reach(entry) || churn_bytes_ - entry.churn_before <= affordable_bytes ? &entry.step : nullptr;
}

const LiveStep* StepChain::step_after(Version version) const {
  for (auto found = steps_.lower_bound(version); found != steps_.end(); ++found) {
    const Entry& entry = found->second;
    if (entry.step.target.version() > version && in_reach(entry)) return &entry.step;
  }
  return nullptr;
}

Duration StepChain::lateness() const {
  const auto next = head_ ? steps_.lower_bound(head_->position.version()) : steps_.end();
  return next == steps_.end() ? Duration() : context_.now() - next->second.added;
}

void StepChain::advance(const SealedPtr& newest, bool following) {
  const Instant now = context_.now();
  // Steps down an abandoned branch would cost a follower on the common part a snapshot.
  if (head_ &&
      (!newest || newest->position.lineage->latest_jump() != head_->position.lineage->latest_jump())) {
    forget_steps();
  }
  newest_ = newest;
  if (following) last_followed_ = now;
  trim();
  if (encoding_ || head_ == newest_) return;

  // The chain goes on for a while without followers, for one that is reconnecting.
  const bool wanted = !forwarding_ && last_followed_ && now - *last_followed_ <= context_.tuning.ring_reach;
  const bool chains = head_ && newest_ && newest_->position.version() > head_->position.version() &&
                      newest_->position.includes(head_->position.point());
  if (wanted && chains) {
    if (now >= due_) encode_step();
    return;
  }
  head_ = newest_;
  if (head_) count_gap(head_->position.version());
  due_ = now + pace_;
  changed_();
}

void StepChain::encode_step() {
  encoding_ = true;
  due_ = context_.now() + pace_;
  context_.offload(
      pace_ == Duration::zero() ? context_.steps : context_.workers,
      [&context = context_, base = head_, target = newest_]() -> Message {
        Encoder encoder(target->snapshot, base->snapshot, {.bytes = context.tuning.chunk_bytes});
        auto chunks = pack_whole(encoder, context.replica, context.tuning.step_bytes);
        if (!chunks) return nullptr;
        return encode_frame(Step{base->position.point(), target->position.header, std::move(*chunks)});
      },
      [weak = weak_from_this(), target = newest_](std::expected<Message, Error> frame) {
        const auto chain = weak.lock();
        if (!chain) return;
        const Point base = chain->head_->position.point();
        chain->encoding_ = false;
        chain->head_ = target;
        if (!frame) spdlog::warn("could not encode a step for followers: {}", frame.error().what());
        // Without a step the chain has a gap, which followers cross with a body.
        if (frame && *frame) {
          chain->add({base, target->position, std::move(*frame)});
        } else {
          chain->count_gap(target->position.version());
          chain->changed_();
        }
        chain->advance(SealedPtr(chain->newest_), false);
      });
}

// The change was too large for a step, or nobody was following. It could be of any size, so it counts as
// huge.
void StepChain::count_gap(Version to) {
  if (to > counted_) churn_bytes_ += uint64_t{1} << 44;
  counted_ = std::max(counted_, to);
}

void StepChain::add(LiveStep step) {
  count_gap(step.base.version);
  const uint64_t churn_before = std::exchange(churn_bytes_, churn_bytes_ + step.frame->size());
  counted_ = step.target.version();
  Entry& entry = steps_[step.base.version];
  if (entry.step.frame) bytes_ -= entry.step.frame->size();
  bytes_ += step.frame->size();
  entry = {std::move(step), context_.now(), churn_before};
  changed_();
  trim();
}

void StepChain::forget_steps() {
  steps_.clear();
  bytes_ = 0;
}

void StepChain::trim() {
  const Instant oldest =
      context_.now() - std::max(context_.tuning.ring_reach, context_.tuning.ring_keep) - pace_;
  while (!steps_.empty() && (bytes_ > context_.tuning.ring_bytes || steps_.begin()->second.added < oldest)) {
    bytes_ -= steps_.begin()->second.step.frame->size();
    steps_.erase(steps_.begin());
  }
}

}  // namespace tidemark
