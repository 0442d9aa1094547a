// Threads that may share a piece of work with its owner. The owner never waits for one to start, so the work
// is done, and has the same result, whether they are busy, stopped or absent.
#pragma once

#include <functional>

#include "io/executor.h"

namespace tidemark {

// Work that goes on beside its owner, who does it in the end if no spare thread has begun it.
class SpareTask {
 public:
  // Without an executor, only finish() runs the work.
  SpareTask(Executor* executor, Task work);
  SpareTask(SpareTask&&) = default;
  ~SpareTask() { cancel(); }

  // Asks for one more run, unless one is already waiting to start. Runs never overlap.
  void request();
  // Returns once the runs asked for have ended. Throws what the last run threw.
  void finish();
  // Waits for a run that has started, and prevents any other.
  void cancel();

 private:
  struct State;

  Executor* executor_;
  std::shared_ptr<State> state_;
};

struct SpareThreads {
  Executor* executor = nullptr;
  size_t count = 0;  // how many may join in at once
  // For work of microseconds that a client waits for. Threads then spin a little before they sleep.
  bool prompt = false;

  // Calls `job` with each index below `jobs`, in rising order but several at once, and returns when all have
  // ended. Once one throws no more are begun, and the exception of the lowest index is thrown here.
  void share(size_t jobs, const std::function<void(size_t)>& job) const;
  // The same, and also tells `job` which thread runs it: 0 for the owner, and at most `count`.
  void share(size_t jobs, const std::function<void(size_t index, size_t thread)>& job) const;
  // Asks for one run of `work`, and returns at once.
  [[nodiscard]] SpareTask start(Task work) const;
};

// Real ones, shared by all of the process that has no executors of its own.
SpareThreads system_spare_threads();

}  // namespace tidemark
