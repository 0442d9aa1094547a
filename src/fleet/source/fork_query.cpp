#include "fleet/source/fork_query.h"

#include <spdlog/spdlog.h>

namespace tidemark {

struct ForkQuery::Answer {
  Answer(const Account& all, Position base, Version fork) : taken(all), base(std::move(base)), ranges(fork) {}

  Charge taken;
  const Position base;
  UnchangedRanges ranges;
  bool whole = false;  // no more will be added
};

ForkQuery::ForkQuery(const FleetContext& context, Link& link, const CacheBudget& budget, Answers& answers,
                     Position base, Version fork, std::function<void()> ready)
    : context_(context),
      link_(link),
      budget_(budget),
      answers_(answers),
      base_(std::move(base)),
      fork_(fork),
      ready_(std::move(ready)) {}

std::shared_ptr<ForkQuery::Answer> ForkQuery::find_answer() {
  answers_.remove_if([](const std::weak_ptr<Answer>& each) { return each.expired(); });
  std::shared_ptr<Answer> found;
  for (const std::weak_ptr<Answer>& each : answers_) {
    const std::shared_ptr<Answer> answer = each.lock();
    if (answer == answer_ || answer->ranges.since() != fork_ || (found && found->whole)) continue;
    const Relation relation = relate(base_, answer->base);
    if (relation == Relation::kSame || relation == Relation::kAncestor) found = answer;
  }
  return found;
}

// A slow follower keeps the others waiting only while there is no memory for their own answers.
void ForkQuery::review() {
  if (done_) return;
  std::shared_ptr<Answer> other = find_answer();
  if (other && other->whole) return finish(std::move(other));
  const bool overdue = context_.now() > last_heard_ + context_.tuning.drop_limit;
  if (answer_ && overdue) return finish(nullptr);
  if (!answer_ && (!other || (overdue && budget_.prints.bytes() < budget_.memory_for_prints() / 4))) ask();
  context_.loop.post_after(context_.tuning.tick, [weak = weak_from_this()] {
    if (const auto self = weak.lock()) self->review();
  });
}

void ForkQuery::ask() {
  answers_.push_back(answer_ = std::make_shared<Answer>(budget_.prints, base_, fork_));
  last_heard_ = context_.now();
  link_.send(encode_frame(PrintRequest{.serial = serial_,
                                       .base = base_.point(),
                                       .ranges = std::string(bytes_of(fork_)),
                                       .least_grain = PrintRequest::kOfUnchanged}));
}

void ForkQuery::take(const Prints& prints) {
  if (done_ || !answer_ || prints.serial != serial_) return;
  last_heard_ = context_.now();
  answer_->ranges.add(prints.prints);
  answer_->taken.set(answer_->ranges.memory_bytes());
  const uint64_t most = budget_.memory_for_prints();
  if (!prints.last && budget_.prints.bytes() < most) return;
  // With only a small beginning, the snapshot that all can share is better.
  const bool of_use = prints.last ? answer_->ranges.count() > 0 : answer_->taken.bytes() > most / 2;
  answer_->whole = of_use;
  finish(of_use ? answer_ : nullptr);
}

void ForkQuery::finish(std::shared_ptr<Answer> answer) {
  done_ = true;
  answer_ = std::move(answer);
  if (answer_) {
    spdlog::info("a snapshot can leave out what a follower has kept of version {}, in {} ranges", fork_,
                 answer_->ranges.count());
  }
  ready_();
}

std::shared_ptr<const UnchangedRanges> ForkQuery::unchanged() const {
  if (!done_ || !answer_) return nullptr;
  return {answer_, &answer_->ranges};
}

}  // namespace tidemark
