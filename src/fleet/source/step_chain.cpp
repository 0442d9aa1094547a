#include "fleet/source/step_chain.h"

#include <spdlog/spdlog.h>

#include "fleet/source/encoding.h"
#include "transfer/stoppable_tree.h"

namespace tidemark {
namespace {

// A paced step may be this many times as large before packing as a live one. So may one that is
// mostly patches, since a body would have to send its values whole.
constexpr size_t kPacedStepGrowth = 8;
constexpr int kMostStepsPerPace = 16;
constexpr int kStepsBetweenTries = 360;

// Null if it would be too large.
Message signed_frame(const PrimaryKey& key, const Step& step, std::vector<std::string> packed) {
  StepPatches made{step.base.version, step.target.point.version, {std::move(packed)}};
  made.patches.sign(key, {step.base, step.target, step.chunks});
  const Message frame = encode_frame(std::move(made));
  return frame->size() <= kMaxMessageBytes ? frame : nullptr;
}

}  // namespace

StepChain::StepChain(const ChainHome& home, Duration pace, bool forwarding, std::function<void()> changed)
    : home_(home), pace_(pace), forwarding_(forwarding), changed_(std::move(changed)) {}

Duration StepChain::lateness() const {
  return head_ ? kept_->age_after(head_->position.version()) : Duration();
}

bool StepChain::stuck_before(Version version) const {
  if (!forwarding_ || !head_ || head_->position.version() >= version) return false;
  return context_.now() - head_since_ > context_.tuning.ring_keep / 2 ||
         context_.replica.status().state == NodeState::kNoSpace;
}

// A step that is ended leaves a gap, and the delta across it can cost far more than all the steps. The rest
// of the room is for the time that the step takes to make.
bool StepChain::hurried() const {
  if (head_ && head_->position.version() < hurried_to_) return true;
  return hold_ && context_.now() >= head_since_ + pace_ / kMostStepsPerPace &&
         context_.replica.hold_budget_used() > least_budget_used_ + (1 - least_budget_used_) / 4;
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
  least_budget_used_ = std::min(least_budget_used_, context_.replica.hold_budget_used());
  kept_->trim();
  patches_->trim();
  if (encoding_ || head_ == newest_) return;

  // The chain goes on for a while without followers, for one that is reconnecting, and longer for one that
  // will be cold when it has restarted.
  const bool wanted = !forwarding_ && last_followed_ &&
                      (now - *last_followed_ <= context_.tuning.ring_reach || serves_the_absent() ||
                       patches_->worth_making());
  const bool chains = head_ && newest_ && relate(head_->position, newest_->position) == Relation::kAncestor;
  if (wanted && chains) {
    if (now >= due_ || hurried()) encode_step();
    return;
  }
  skip_to_newest();
}

void StepChain::skip_to_newest() {
  move_head(newest_);
  head_since_ = context_.now();
  if (head_) count_gap(head_->position.version());
  due_ = context_.now() + interval_;
  changed_();
}

// A paced head keeps every page that commits replace until the next step, so it counts like a transfer.
void StepChain::move_head(SealedPtr to) {
  head_ = std::move(to);
  hold_.reset();
  if (!head_ || pace_ == Duration::zero()) return;
  least_budget_used_ = context_.replica.hold_budget_used();
  hold_ = context_.hold(head_->position.version(), [this] {
    if (!encoding_) skip_to_newest();
  });
}

void StepChain::encode_step() {
  encoding_ = context_.now();
  due_ = context_.now() + interval_;
  const auto raw_bytes = std::make_shared<uint64_t>();
  const auto patches = std::make_shared<Message>();
  const auto made = std::make_shared<MadePatches>();
  // A paced step can take a busy source many seconds, in which both of its versions keep their pages.
  const auto ended = std::make_shared<std::atomic<bool>>();
  std::vector<std::shared_ptr<void>> holds;
  if (pace_ != Duration::zero()) {
    for (const SealedPtr& end : {head_, newest_})
      holds.push_back(context_.replica.hold(end->position.version(), [ended] { *ended = true; }, true));
  }
  context_.offload(
      pace_ == Duration::zero() ? context_.steps : context_.workers,
      [&context = context_, base = head_, target = newest_, raw_bytes, patches, made, ended,
       key = patches_->worth_making() ? home_.key : nullptr,
       growth = pace_ == Duration::zero() ? 1 : kPacedStepGrowth]() -> std::optional<LiveStep> {
        Encoder encoder = noting_damage(context.replica, [&] {
          const TargetTree to = stoppable(tree_of(*target), ended);
          const TargetTree from = stoppable(tree_of(*base), ended);
          Encoder exact(to, from, {.bytes = context.tuning.chunk_bytes});
          exact.borrow_from(lender_by_base(to, from));
          if (key != nullptr) exact.make_leaf_patches();
          return exact;
        });
        const size_t limit = context.tuning.step_bytes;
        auto chunks = pack_whole(encoder, context.replica, {growth * limit, kPacedStepGrowth * limit},
                                 key != nullptr ? made.get() : nullptr, *ended);
        *raw_bytes = encoder.raw_bytes();
        if (!chunks) return std::nullopt;
        const Step step{base->position.point(), target->position.header, std::move(*chunks)};
        Message frame = encode_frame(step);
        if (frame->size() > kMaxMessageBytes) return std::nullopt;
        if (key != nullptr) *patches = signed_frame(*key, step, std::move(made->packed));
        return LiveStep::of(step, target->position.lineage, std::move(frame), target->position.slice);
      },
      [weak = weak_from_this(), target = newest_, began = context_.now(), raw_bytes, patches, made, ended,
       holds = std::move(holds)](std::expected<std::optional<LiveStep>, Error> step) {
        const auto chain = weak.lock();
        if (!chain) return;
        chain->encoding_.reset();
        if (step && *step) chain->kept_->bridge_gap_to(chain->head_);
        chain->move_head(target);
        chain->head_since_ = began;
        if (*ended) chain->shorten_interval();
        if (step && !*ended) chain->fit_interval(*raw_bytes);
        if (!step && !*ended) spdlog::warn("could not encode a step for followers: {}", step.error().what());
        // Without a step the chain has a gap, which followers cross with a body.
        if (step && *step) {
          if (*patches) chain->patches_->add((*step)->base.version, target->position.version(), *patches);
          if (*patches && chain->history_ != nullptr)
            chain->history_->add((*step)->base.version, target->position.version(), std::move(made->changes));
          chain->add(std::move(**step));
        } else {
          chain->count_gap(target->position.version());
          chain->changed_();
        }
        chain->advance(SealedPtr(chain->newest_), false);
      });
}

// One gap costs a follower with a long pace all the steps of that pace, so they keep well below the limit.
void StepChain::fit_interval(size_t raw_bytes) {
  const size_t limit = kPacedStepGrowth * context_.tuning.step_bytes;
  const Duration before = interval_;
  if (raw_bytes > limit / 2) interval_ = std::max(interval_ / 2, pace_ / kMostStepsPerPace);
  if (raw_bytes < limit / 8 && context_.now() >= may_lengthen_at_) interval_ = std::min(2 * interval_, pace_);
  due_ += std::min(interval_ - before, Duration());
}

// A shorter step keeps fewer old pages. Finding out whether a longer one fits again can cost a delta.
void StepChain::shorten_interval() {
  const Duration before = interval_;
  interval_ = std::max(interval_ / 2, pace_ / kMostStepsPerPace);
  due_ += interval_ - before;
  may_lengthen_at_ = context_.now() + kStepsBetweenTries * pace_;
}

// The change was too large for a step, or nobody was following. It could be of any size, so it counts as
// huge.
void StepChain::count_gap(Version to) {
  if (to <= counted_) return;
  churn_bytes_ += uint64_t{1} << 44;
  kept_->note_gap(std::exchange(counted_, to), to);
}

void StepChain::forget_steps() {
  kept_->clear();
  patches_->clear();
  if (history_ != nullptr) history_->clear();
}

void StepChain::add(const StepPatches& patches) {
  patches_->add(patches.base, patches.target, encode_frame(patches));
  changed_();
}

void StepChain::add(LiveStep step) {
  count_gap(step.base.version);
  churn_bytes_ += step.frame->size();
  counted_ = step.target.version();
  kept_->add(std::move(step));
  changed_();
  kept_->trim();
}

}  // namespace tidemark
