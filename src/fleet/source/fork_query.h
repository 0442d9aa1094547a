// Before the snapshot for a follower whose version was abandoned, asks where it has changed nothing since the
// two histories parted. An answer also holds for every earlier version of that history, so a crowd needs only
// one, and can share the body: journal/after-a-restore.md.
#pragma once

#include <list>

#include "fleet/frames.h"
#include "fleet/source/cache_budget.h"
#include "transfer/unchanged_ranges.h"

namespace tidemark {

class ForkQuery : public std::enable_shared_from_this<ForkQuery> {
 public:
  struct Answer;
  // Of one source. Each lasts as long as a query or a body has it.
  using Answers = std::list<std::weak_ptr<Answer>>;

  // `ready` is called once it is done.
  ForkQuery(const FleetContext& context, Link& link, const CacheBudget& budget, Answers& answers,
            Position base, Version fork, std::function<void()> ready);

  // It asks, or waits for another's answer.
  void review();
  // Throws Error(kCorrupt).
  void take(const Prints& prints);
  [[nodiscard]] bool done() const { return done_; }
  // Null until it is done, or if nothing was found.
  [[nodiscard]] std::shared_ptr<const UnchangedRanges> unchanged() const;

 private:
  // Another follower's that holds for this one, whole if there is such a one.
  [[nodiscard]] std::shared_ptr<Answer> find_answer();
  void ask();
  void finish(std::shared_ptr<Answer> answer);

  const FleetContext& context_;
  Link& link_;
  const CacheBudget& budget_;
  Answers& answers_;
  const Position base_;
  const Version fork_;
  const std::function<void()> ready_;
  const uint64_t serial_ = context_.environment.random.next();
  Instant last_heard_ = context_.now();  // or when it began
  std::shared_ptr<Answer> answer_;
  bool done_ = false;
};

}  // namespace tidemark
