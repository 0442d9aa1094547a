#include "io/spare_threads.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <vector>

#include "io/cores.h"

namespace tidemark {
namespace {

// A helper may start after the owner has returned. It then finds no index left, and touches nothing else.
class SharedWork {
 public:
  SharedWork(size_t jobs, const std::function<void(size_t)>& job, size_t hands)
      : jobs_(jobs), job_(&job), hands_(hands) {}

  void work(size_t hand_index) {
    Hand& hand = hands_[hand_index];
    const std::lock_guard lock(hand.working);
    for (size_t index = next_++; index < jobs_; index = next_++) {
      try {
        (*job_)(index);
      } catch (...) {
        hand.failed_job = index;
        hand.failure = std::current_exception();
        next_ = jobs_;
      }
    }
  }

  // Waits on locks and not on a condition, so that a simulation can interleave the hands.
  std::exception_ptr finish() {
    std::exception_ptr first;
    size_t first_job = jobs_;
    for (Hand& hand : hands_) {
      const std::lock_guard lock(hand.working);
      std::exception_ptr failure = std::exchange(hand.failure, nullptr);
      if (failure && hand.failed_job < first_job)
        std::tie(first, first_job) = std::pair(failure, hand.failed_job);
    }
    return first;
  }

 private:
  struct Hand {
    std::mutex working;
    size_t failed_job = 0;
    std::exception_ptr failure;
  };

  const size_t jobs_;
  const std::function<void(size_t)>* job_;
  std::atomic<size_t> next_ = 0;
  std::vector<Hand> hands_;
};

}  // namespace

void SpareThreads::share(size_t jobs, const std::function<void(size_t)>& job) const {
  const size_t hands = std::clamp<size_t>(jobs, 1, count + 1);
  const auto shared = std::make_shared<SharedWork>(jobs, job, hands);
  for (size_t hand = 1; hand < hands; ++hand) executor->post([shared, hand] { shared->work(hand); });
  shared->work(0);
  if (const std::exception_ptr failure = shared->finish()) std::rethrow_exception(failure);
}

SpareThreads system_spare_threads() {
  static const unsigned count = std::min(8U, usable_cores()) - 1;
  // Never destroyed, since a store may live until the process exits. Two more threads write behind a staged
  // tree.
  static Executor* const executor = system_scheduler().make_executor("spare", count + 2).release();
  return {executor, count};
}

}  // namespace tidemark
