#include "replica/follower/applier.h"

#include "transfer/chunk.h"

namespace tidemark {
namespace {

constexpr size_t kMostBodiesPerSync = 16;
constexpr Duration kLongestUnsynced = std::chrono::milliseconds(100);

}  // namespace

// If its thread gave way, readers that use every core would double the lag.
Applier::Applier(Scheduler& scheduler, Clock& clock, Work& work)
    : clock_(clock), work_(work), executor_(scheduler.make_prompt_executor("apply", 1)) {}

// Steps gather until the queue is empty, and again after each few, so the later a follower is, the more it
// composes.
void Applier::post(Task task) {
  ++queued_;
  Task in_turn = [this, task = std::move(task)]() mutable {
    task();
    if (--queued_ > 0) return;
    composing_ = true;
    take_some_steps();
    composing_ = false;
    if (!untold_.empty()) settle();
    if (!steps_.empty()) post([] {});
  };
  if (!started_) {
    const std::lock_guard lock(start_mutex_);
    if (!started_) return before_start_.push_back(std::move(in_turn));
  }
  executor_->post(std::move(in_turn));
}

void Applier::start() {
  const std::lock_guard lock(start_mutex_);
  for (Task& task : std::exchange(before_start_, {})) executor_->post(std::move(task));
  started_ = true;
}

std::vector<Outline> Applier::leave_queue() {
  const std::lock_guard lock(chunks_mutex_);
  const Queued first = std::move(chunks_.front());
  chunks_.pop_front();
  std::vector<Outline> coming;
  for (const auto& [offer, index, outline] : chunks_) {
    if (offer != first.offer || index != first.index + coming.size() + 1 || !outline) break;
    coming.push_back(outline);
  }
  return coming;
}

void Applier::receive(OfferPtr offer, uint64_t index, ArrivedChunk chunk, Tell tell, Channel channel) {
  Queued queued{offer.get(), index, index > 0 ? outline_of(chunk.raw) : nullptr};
  const std::lock_guard lock(chunks_mutex_);
  chunks_.push_back(std::move(queued));
  post([=, this, chunk = std::move(chunk), tell = std::move(tell)]() mutable {
    chunk.coming = leave_queue();
    while (!steps_.empty()) take_some_steps();
    if (untold_.empty()) settle_by_ = clock_.now() + kLongestUnsynced;
    note(std::move(tell), work_.take(offer, index, std::move(chunk), channel));
    // Until a large body is shown, the pages that it replaced take room, and would make a checkpoint due.
    if (index > 0 && !untold_.empty()) settle();
  });
}

void Applier::receive_step(PackedStep step, Tell tell) {
  post([this, step = std::move(step), tell = std::move(tell)]() mutable {
    steps_.push_back(std::move(step));
    step_tells_.push_back(std::move(tell));
  });
}

void Applier::run_settled(Task task) {
  post([this, task = std::move(task)]() mutable {
    while (!steps_.empty()) take_some_steps();
    if (!untold_.empty()) settle();
    task();
  });
}

void Applier::take_some_steps() {
  if (steps_.empty()) return;
  const size_t composed = work_.compose(steps_);
  const Outcome outcome = composed > 0 ? Outcome{Verdict::kApplied} : take_alone(steps_.front());
  const auto taken = static_cast<ptrdiff_t>(std::max<size_t>(composed, 1));
  for (Tell& tell : std::ranges::subrange(step_tells_.begin(), step_tells_.begin() + taken))
    untold_.emplace_back(std::move(tell), outcome);
  steps_.erase(steps_.begin(), steps_.begin() + taken);
  step_tells_.erase(step_tells_.begin(), step_tells_.begin() + taken);
  settle();
}

Outcome Applier::take_alone(const PackedStep& step) {
  Outcome outcome;
  for (size_t index = 0; index < step.chunks.size() && outcome.verdict == Verdict::kTaken; ++index) {
    std::string chunk;
    try {
      chunk = unpack(step.chunks[index]);
    } catch (const Error& error) {
      outcome = {.verdict = Verdict::kBadBody, .reason = error.what(), .garbled = true};
      work_.refuse(outcome);
      break;
    }
    outcome = work_.take(step.offer, index, {std::move(chunk)}, Channel::kNetwork);
  }
  return outcome;
}

// Only what was applied has anything to wait for.
void Applier::note(Tell tell, Outcome outcome) {
  untold_.emplace_back(std::move(tell), std::move(outcome));
  const bool applied = untold_.front().second.verdict == Verdict::kApplied;
  if (!applied || untold_.size() >= kMostBodiesPerSync || clock_.now() >= settle_by_) settle();
}

void Applier::settle() {
  const std::optional<Outcome> failure = work_.settle_tip();
  for (auto& [tell, outcome] : std::exchange(untold_, {})) {
    tell(failure && outcome.verdict == Verdict::kApplied ? *failure : outcome);
  }
}

}  // namespace tidemark
