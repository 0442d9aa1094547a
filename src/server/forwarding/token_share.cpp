#include "server/forwarding/token_share.h"

#include <utility>

namespace tidemark::server {
namespace {

// A token that has been quiet may send this much of its rate at once.
constexpr Duration kBurst = std::chrono::milliseconds(100);

}  // namespace

void PoolShare::post(Executor& pool, Task task) {
  {
    const std::scoped_lock lock(mutex_);
    if (free_threads_ == 0) return waiting_.push_back(std::move(task));
    --free_threads_;
  }
  run(pool, std::move(task));
}

// The next one goes to the back of the pool's queue.
void PoolShare::run(Executor& pool, Task task) {
  pool.post([this, &pool, task = std::move(task)]() mutable {
    task();
    std::unique_lock lock(mutex_);
    if (waiting_.empty()) {
      ++free_threads_;
      return;
    }
    Task next = std::move(waiting_.front());
    waiting_.pop_front();
    lock.unlock();
    run(pool, std::move(next));
  });
}

void PoolShare::drop_waiting() {
  std::deque<Task> dropped;
  const std::scoped_lock lock(mutex_);
  dropped.swap(waiting_);
}

bool TokenShare::allows(Instant now) const {
  return paid_until_.load(std::memory_order_relaxed) <= now + kBurst;
}

void TokenShare::charge(double requests, Instant now) {
  const auto cost = std::chrono::duration_cast<Duration>(requests * per_request_);
  Instant until = paid_until_;
  while (!paid_until_.compare_exchange_weak(until, std::max(until, now) + cost)) {
  }
}

}  // namespace tidemark::server
