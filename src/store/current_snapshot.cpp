#include "store/current_snapshot.h"

#include <bit>

namespace tidemark {

CurrentSnapshot::State CurrentSnapshot::state() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

SnapshotPtr CurrentSnapshot::get() const {
  static std::atomic<size_t> threads = 0;
  thread_local const size_t thread = threads++;
  const size_t index = thread % stripes_.size();
  Stripe& stripe = stripes_[index];
  SnapshotPtr stale;
  const std::lock_guard lock(stripe.mutex);
  if (!stripe.snapshot || stripe.generation != generation_) {
    // First, so that whoever replaces the state that is read next also empties this stripe.
    filled_ |= uint64_t{1} << index;
    State newest = state();
    const auto owner = std::make_shared<SnapshotPtr>(std::move(newest.snapshot));
    stale = std::exchange(stripe.snapshot, SnapshotPtr(owner, owner->get()));
    stripe.generation = newest.generation;
  }
  return stripe.snapshot;
}

void CurrentSnapshot::publish(State state) {
  {
    const std::lock_guard lock(mutex_);
    if (state.generation <= state_.generation) return;
    std::swap(state_, state);
    generation_ = state_.generation;
  }
  // Or an idle thread's copy would keep the old version's pages for good.
  for (uint64_t filled = filled_.exchange(0); filled != 0; filled &= filled - 1) {
    Stripe& stripe = stripes_[std::countr_zero(filled)];
    SnapshotPtr stale;
    const std::lock_guard lock(stripe.mutex);
    stale.swap(stripe.snapshot);
  }
}

}  // namespace tidemark
