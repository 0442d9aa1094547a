// Before a delta that has much in large values, asks the follower for the prints of those that it has in
// their place. The delta is then made for it alone, with patches for values: journal/large-values.md.
#pragma once

#include <atomic>

#include "fleet/context.h"
#include "fleet/frames.h"
#include "fleet/source/sharing.h"
#include "transfer/changed_values.h"

namespace tidemark {

// What is set aside for the prints of all of a source's followers, which any thread may give back.
using PrintMemory = std::shared_ptr<std::atomic<uint64_t>>;

class ValueQuery : public std::enable_shared_from_this<ValueQuery> {
 public:
  // Whether one may be of use for that need, as far as can be said at once.
  static bool may_help(const Need& need);

  // `ready` is called once it is done.
  ValueQuery(const FleetContext& context, Link& link, PrintMemory memory, std::function<void()> ready)
      : context_(context), link_(link), memory_(std::move(memory)), ready_(std::move(ready)) {}

  void start(const Need& need, const Point& base);
  // Throws Error(kCorrupt).
  void take(const Prints& prints);
  // It gives up on a follower that does not answer.
  [[nodiscard]] bool done() const { return done_ || context_.now() > answer_due_; }
  // Once it is done. Leaves the need as it is if patches would save little.
  void improve(Need& need) const;
  [[nodiscard]] const SealedPtr& target() const { return target_; }
  // Whether it troubled the follower for nothing.
  [[nodiscard]] bool fruitless() const { return held_ && !fruitful_; }

 private:
  struct HeldValues;
  struct Survey {
    ChangedValues changed;
    double share = 0;  // that they have of the delta's packed bytes
  };

  void ask(const Point& base);
  void try_samples();
  void finish();

  const FleetContext& context_;
  Link& link_;
  const PrintMemory memory_;
  const std::function<void()> ready_;
  SealedPtr target_;  // null if its old pages were needed back
  std::shared_ptr<void> hold_;
  Survey survey_;
  uint64_t serial_ = 0;
  Instant answer_due_ = Instant::max();
  std::shared_ptr<HeldValues> held_;
  bool fruitful_ = false;
  bool done_ = false;
};

}  // namespace tidemark
