#include "io/spare_threads.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "io/cores.h"
#include "io/forks.h"
#include "io/read_pace.h"

namespace tidemark {
namespace {

using Job = std::function<void(size_t, size_t)>;

// Sleeping at once costs commits about 4%.
constexpr unsigned kPromptSpins = 2000;

// A helper may start after the owner has returned. It then finds no index left, and touches nothing else.
class SharedWork {
 public:
  SharedWork(size_t jobs, const Job& job, size_t helpers) : jobs_(jobs), job_(&job), helpers_(helpers) {}

  void work(size_t helper_index) {
    if (next_ >= jobs_) return;
    Helper& helper = helpers_[helper_index];
    const std::lock_guard lock(helper.working);
    for (size_t index = next_++; index < jobs_; index = next_++) {
      try {
        (*job_)(index, helper_index);
      } catch (...) {
        helper.failed_job = index;
        helper.failure = std::current_exception();
        next_ = jobs_;
      }
    }
  }

  // Waits on locks and not on a condition, so that a simulation can interleave the helpers.
  std::exception_ptr finish(unsigned spins) {
    std::exception_ptr first;
    size_t first_job = jobs_;
    for (Helper& helper : helpers_) {
      std::unique_lock lock(helper.working, std::defer_lock);
      for (; spins > 0 && !lock.try_lock(); --spins) std::this_thread::yield();
      if (!lock) lock.lock();
      std::exception_ptr failure = std::exchange(helper.failure, nullptr);
      if (failure && helper.failed_job < first_job)
        std::tie(first, first_job) = std::pair(failure, helper.failed_job);
    }
    return first;
  }

 private:
  struct Helper {
    std::mutex working;
    size_t failed_job = 0;
    std::exception_ptr failure;
  };

  const size_t jobs_;
  const Job* job_;
  std::atomic<size_t> next_ = 0;
  std::vector<Helper> helpers_;
};

}  // namespace

// Shared with the executor, which may come to the task after its owner has gone.
struct SpareTask::State {
  void run_if_requested() {
    if (!requested.exchange(false) || !work) return;
    try {
      work();
      failure = nullptr;
    } catch (...) {
      failure = std::current_exception();
    }
  }

  Task work;
  std::atomic<bool> requested = false;
  std::mutex running;  // guards `work` and `failure`
  std::exception_ptr failure;
};

SpareTask::SpareTask(Executor* executor, Task work)
    : executor_(executor), state_(std::make_shared<State>(std::move(work))) {}

void SpareTask::request() {
  if (state_->requested.exchange(true) || executor_ == nullptr) return;
  executor_->post([state = state_] {
    const std::lock_guard lock(state->running);
    state->run_if_requested();
  });
}

void SpareTask::finish() {
  const std::lock_guard lock(state_->running);
  state_->run_if_requested();
  if (state_->failure) std::rethrow_exception(state_->failure);
}

void SpareTask::cancel() {
  if (!state_) return;
  const std::lock_guard lock(state_->running);
  state_->work = nullptr;
  // Here and not on a spare thread, since ThreadSanitizer cannot see an exception's count of references.
  state_->failure = nullptr;
}

SpareTask SpareThreads::start(Task work) const {
  SpareTask task(executor, std::move(work));
  task.request();
  return task;
}

void SpareThreads::share(size_t jobs, const std::function<void(size_t)>& job) const {
  share(jobs, [&](size_t index, size_t /*thread*/) { job(index); });
}

void SpareThreads::share(size_t jobs, const Job& job) const {
  const size_t helpers = std::clamp<size_t>(jobs, 1, count + 1);
  const auto shared = std::make_shared<SharedWork>(jobs, job, helpers);
  for (size_t helper = 1; helper < helpers; ++helper) {
    executor->post([shared, helper, threads = *this, patient = PatientReads::active()] {
      std::optional<PatientReads> as_its_owner;
      if (patient) as_its_owner.emplace();
      shared->work(helper);
      if (threads.prompt) threads.executor->stay_awake();
    });
  }
  shared->work(0);
  if (const std::exception_ptr failure = shared->finish(prompt ? kPromptSpins : 0))
    std::rethrow_exception(failure);
}

SpareThreads system_spare_threads() {
  static const unsigned count = std::min(8U, usable_cores()) - 1;
  // Never destroyed, since a store may live until the process exits. Two more threads are for tasks that
  // wait for a disk or a socket. A forked child needs its own.
  static auto& by_depth = *new std::map<unsigned, std::unique_ptr<Executor>>;
  const unsigned depth = fork_depth();
  const std::lock_guard lock(process_mutex<SpareThreads>());
  auto& executor = by_depth[depth];
  if (!executor) executor = system_scheduler().make_executor("spare", count + 2);
  return {executor.get(), count};
}

}  // namespace tidemark
