// Before a delta that has much in large values or in rewritten rows, asks the follower for the prints of what
// it has in their place. The delta is then made for it alone, and takes what it can from those:
// journal/large-values.md and journal/equal-puts.md. Before a snapshot, a ForkQuery takes its place.
#pragma once

#include <map>

#include "fleet/plan/plan.h"
#include "fleet/source/cache_budget.h"
#include "fleet/source/fork_query.h"
#include "fleet/source/surveyor.h"

namespace tidemark {

// What all of a source's queries share.
struct QueryHome {
  Surveyor& surveyor;
  const CacheBudget& budget;
  // How many queries each follower has begun since its last body.
  std::map<uint64_t, unsigned> tries;
  ForkQuery::Answers fork_answers{};

  // A query ends with its link, and a body can be resumed. So a follower whose link keeps dropping soon gets
  // the values whole.
  [[nodiscard]] bool admits(uint64_t follower) const;
};

class ValueQuery {
 public:
  // Whether one may be of use for that need, as far as can be said at once.
  // Rows are compared only `with_rows`.
  static bool may_help(const FleetTuning& tuning, const Need& need, bool with_rows);

  // `head` says where a body would end now. `ready` is called once it is done.
  ValueQuery(const FleetContext& context, Link& link, QueryHome& home, std::function<SealedPtr()> head,
             std::function<void()> ready)
      : context_(context), link_(link), home_(home), head_(std::move(head)), ready_(std::move(ready)) {}

  void start(uint64_t follower, const Need& need, const Position& base, bool with_rows);
  // Throws Error(kCorrupt).
  void take(const Prints& prints);
  // It gives up on a follower that does not answer.
  [[nodiscard]] bool done() const { return fork_ ? fork_->done() : done_ || context_.now() > answer_due_; }
  [[nodiscard]] KnownValues known() const;
  // The follower will need the steps from that version on.
  [[nodiscard]] const SealedPtr& target() const { return target_; }
  [[nodiscard]] bool found_equal_rows() const { return equal_rows_ != nullptr; }
  // Whether it troubled the follower for nothing.
  [[nodiscard]] bool fruitless() const { return asked_ && !fruitful(); }
  // Where it has shown that patches would save little, which then holds for others with a like base.
  [[nodiscard]] Unpatchable disproved() const { return done_ ? disproved_ : Unpatchable::kNothing; }

 private:
  struct Values;
  struct Rows;
  class Search;

  [[nodiscard]] SealedPtr version_to_read() const { return target_ ? target_ : head_(); }
  [[nodiscard]] bool fruitful() const { return like_values_ || equal_rows_; }
  void search_values();
  void ask(const SealedPtr& target, PrintRequest request);
  void await_answer();
  void try_samples();
  // Once it is done with large values.
  void turn_to_rows();
  void take_rows(const Prints& prints);
  void compare_rows();
  void go_on_with_rows(const SealedPtr& last);
  void finish();

  const FleetContext& context_;
  Link& link_;
  QueryHome& home_;
  const std::function<SealedPtr()> head_;
  const std::function<void()> ready_;
  Point base_;
  Floors floors_;
  Version least_target_ = 0;
  SealedPtr target_;  // from when it asks, until its old pages are needed back
  std::shared_ptr<void> hold_;
  Surveyor::Ticket survey_;
  uint64_t serial_ = 0;
  Instant answer_due_ = Instant::max();
  std::shared_ptr<Values> values_;  // while it asks about them
  std::shared_ptr<Rows> rows_;      // until it is done with them
  std::shared_ptr<Values> like_values_;
  std::shared_ptr<Rows> equal_rows_;
  bool values_were_too_few_ = false;  // beside the rows
  std::shared_ptr<ForkQuery> fork_;
  bool asked_ = false;
  Unpatchable disproved_ = Unpatchable::kNothing;
  bool done_ = false;
};

}  // namespace tidemark
