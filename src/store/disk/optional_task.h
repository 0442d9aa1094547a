// Work that a spare thread may do ahead of its owner. The owner must be able to do the same work itself, so
// it never waits for an optional task to start, and it meets any Error again there.
#pragma once

#include <atomic>
#include <mutex>

#include "io/executor.h"

namespace tidemark {

class OptionalTask {
 public:
  // Without an executor the work is never run.
  OptionalTask(Executor* executor, std::function<void()> work)
      : executor_(executor), shared_(std::make_shared<Shared>(std::move(work))) {}
  OptionalTask(const OptionalTask&) = delete;
  ~OptionalTask() { cancel(); }

  // Runs the work once more, unless a run is already waiting to start.
  void request() {
    if (executor_ == nullptr || shared_->requested.exchange(true)) return;
    executor_->post([shared = shared_] {
      const std::lock_guard lock(shared->running);
      shared->requested = false;
      try {
        if (shared->work) shared->work();
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): left for the owner
      }
    });
  }

  // Waits for a run that has started, and prevents any other.
  void cancel() {
    const std::lock_guard lock(shared_->running);
    shared_->work = nullptr;
  }

 private:
  struct Shared {
    std::function<void()> work;
    std::mutex running;
    std::atomic<bool> requested = false;
  };

  Executor* executor_;
  std::shared_ptr<Shared> shared_;
};

}  // namespace tidemark
