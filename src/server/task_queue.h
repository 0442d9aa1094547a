// Hands tasks to an event loop from any thread. It outlives the loop, so that a late callback is harmless.
#pragma once

#include <mutex>
#include <utility>
#include <vector>

#include "io/executor.h"
#include "server/poller.h"

namespace tidemark::server {

class TaskQueue {
 public:
  explicit TaskQueue(std::shared_ptr<Poller> poller) : poller_(std::move(poller)) {}

  // Drops the task once closed.
  void post(Task task) {
    std::unique_lock lock(mutex_);
    if (closed_) return;
    tasks_.push_back(std::move(task));
    const bool wake = std::exchange(asleep_, false);
    lock.unlock();
    if (wake) poller_->wake();
  }

  // The loop calls this before it waits, and does not wait if it returns false.
  bool try_sleep() {
    const std::scoped_lock lock(mutex_);
    asleep_ = tasks_.empty() && !closed_;
    return asleep_;
  }

  // Swaps the waiting tasks into the empty `tasks`. Returns false once closed.
  bool collect(std::vector<Task>& tasks) {
    const std::scoped_lock lock(mutex_);
    asleep_ = false;
    tasks.swap(tasks_);
    return !closed_;
  }

  void close() {
    const std::scoped_lock lock(mutex_);
    closed_ = true;
    poller_->wake();
  }

 private:
  const std::shared_ptr<Poller> poller_;
  std::mutex mutex_;
  std::vector<Task> tasks_;
  bool asleep_ = false;
  bool closed_ = false;
};

}  // namespace tidemark::server
