#include "fleet/source/step_chain.h"

#include <spdlog/spdlog.h>

#include "fleet/source/encoding.h"

namespace tidemark {

LiveStep LiveStep::of(const Step& step, LineagePtr lineage, Message frame, SlicePtr slice) {
  LiveStep live{step.base, {step.target, std::move(lineage), std::move(slice)}, std::move(frame)};
  try {
    for (const std::string& chunk : step.chunks) live.pages += describe_chunk(chunk).pages;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): whoever applies it refuses it
  }
  return live;
}

StepChain::StepChain(const FleetContext& context, Duration pace, bool forwarding,
                     std::function<void()> changed)
    : context_(context), pace_(pace), forwarding_(forwarding), changed_(std::move(changed)) {}

const LiveStep* StepChain::step_from(const Point& base) const {
  const auto found = steps_.find(base.version);
  return found == steps_.end() || found->second.step.base != base ? nullptr : &found->second.step;
}

bool StepChain::in_reach(const LiveStep& step) const {
  return context_.now() - steps_.at(step.base.version).added <= context_.tuning.ring_reach + pace_;
}

std::optional<Backlog> StepChain::backlog_from(const LiveStep& first) const {
  if (!head_ || head_->position.version() <= first.base.version) return std::nullopt;
  Backlog backlog{.age = context_.now() - steps_.at(first.base.version).added};
  for (Version at = first.base.version; at < head_->position.version();) {
    const auto next = steps_.find(at);
    // A relay's steps are unchecked, so one may lead backward.
    if (next == steps_.end() || next->second.step.target.version() <= at) return std::nullopt;
    backlog.bytes += next->second.step.frame->size();
    backlog.pages += next->second.step.pages;
    at = next->second.step.target.version();
  }
  return backlog;
}

const LiveStep* StepChain::step_after(Version version) const {
  for (auto found = steps_.lower_bound(version); found != steps_.end(); ++found) {
    const Entry& entry = found->second;
    if (entry.step.target.version() > version && in_reach(entry.step)) return &entry.step;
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
  const bool chains = head_ && newest_ && relate(head_->position, newest_->position) == Relation::kAncestor;
  if (wanted && chains) {
    if (now >= due_) encode_step();
    return;
  }
  skip_to_newest();
}

void StepChain::skip_to_newest() {
  move_head(newest_);
  if (head_) count_gap(head_->position.version());
  due_ = context_.now() + pace_;
  changed_();
}

// A paced head keeps every page that commits replace until the next step, so it counts like a transfer.
void StepChain::move_head(SealedPtr to) {
  head_ = std::move(to);
  hold_.reset();
  if (!head_ || pace_ == Duration::zero()) return;
  auto let_go = [&loop = context_.loop, weak = weak_from_this()] {
    loop.post([weak] {
      if (const auto chain = weak.lock(); chain && !chain->encoding_) chain->skip_to_newest();
    });
  };
  hold_ = context_.replica.hold(head_->position.version(), std::move(let_go), true);
}

void StepChain::encode_step() {
  encoding_ = true;
  due_ = context_.now() + pace_;
  context_.offload(
      pace_ == Duration::zero() ? context_.steps : context_.workers,
      [&context = context_, base = head_, target = newest_]() -> std::optional<LiveStep> {
        Encoder encoder = noting_damage(context.replica, [&] {
          return Encoder(tree_of(*target), tree_of(*base), {.bytes = context.tuning.chunk_bytes});
        });
        auto chunks = pack_whole(encoder, context.replica, context.tuning.step_bytes);
        if (!chunks) return std::nullopt;
        const Step step{base->position.point(), target->position.header, std::move(*chunks)};
        return LiveStep::of(step, target->position.lineage, encode_frame(step), target->position.slice);
      },
      [weak = weak_from_this(), target = newest_](std::expected<std::optional<LiveStep>, Error> step) {
        const auto chain = weak.lock();
        if (!chain) return;
        chain->encoding_ = false;
        chain->move_head(target);
        if (!step) spdlog::warn("could not encode a step for followers: {}", step.error().what());
        // Without a step the chain has a gap, which followers cross with a body.
        if (step && *step) {
          chain->add(std::move(**step));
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
  churn_bytes_ += step.frame->size();
  counted_ = step.target.version();
  Entry& entry = steps_[step.base.version];
  if (entry.step.frame) bytes_ -= entry.step.frame->size();
  bytes_ += step.frame->size();
  entry.step = std::move(step);
  entry.added = context_.now();
  changed_();
  trim();
}

void StepChain::keep_from(Version base) {
  const auto found = steps_.find(base);
  if (found != steps_.end()) found->second.kept_until = context_.now() + context_.tuning.ring_reach;
}

void StepChain::forget_steps() {
  steps_.clear();
  bytes_ = 0;
}

void StepChain::trim() {
  const FleetTuning& tuning = context_.tuning;
  const Instant now = context_.now();
  const Instant oldest = now - std::max(tuning.ring_reach, tuning.ring_keep) - pace_;
  for (; !steps_.empty(); steps_.erase(steps_.begin())) {
    const Entry& first = steps_.begin()->second;
    if (bytes_ <= tuning.ring_bytes && first.added >= oldest) return;
    if (bytes_ <= tuning.backlog_bytes && first.kept_until > now) return;
    bytes_ -= first.step.frame->size();
  }
}

}  // namespace tidemark
