#include "io/executor.h"

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

namespace tidemark {
namespace {

class ThreadPool final : public Executor {
 public:
  ThreadPool(std::string_view name, unsigned threads) : name_(name), max_threads_(threads) {
    TIDEMARK_CHECK(threads > 0);
  }
  ~ThreadPool() override { stop(); }

  void post(Task task) override {
    std::unique_lock lock(mutex_);
    if (stopped_) return;
    ready_.push_back(std::move(task));
    wake_one(lock);
  }

  void post_after(Duration delay, Task task) override {
    constexpr Duration kNever = std::chrono::years(100);  // keeps the sum from overflowing
    const Instant due = std::chrono::steady_clock::now() + std::min(delay, kNever);
    std::unique_lock lock(mutex_);
    if (stopped_) return;
    const auto added = timers_.emplace(due, std::move(task));
    if (added != timers_.begin()) return;
    // Every waiting thread has the old deadline, and any one of them may take a long task before the new.
    if (max_threads_ > 1) wake_.notify_all();
    wake_one(lock);
  }

  void stop() override {
    // Declared first, so that tasks are destroyed last and with no lock held: their destructors may post.
    std::deque<Task> ready;
    std::multimap<Instant, Task> timers;
    const std::scoped_lock one_at_a_time(stop_mutex_);
    {
      const std::scoped_lock lock(mutex_);
      stopped_ = true;
      ready.swap(ready_);
      timers.swap(timers_);
    }
    wake_.notify_all();
    threads_.clear();
  }

 private:
  void wake_one(std::unique_lock<std::mutex>& lock) {
    const bool short_handed = idle_ == 0 || ready_.size() > idle_;
    if (short_handed && threads_.size() < max_threads_) {
      add_thread();
      return;
    }
    const bool any_idle = idle_ > 0;
    lock.unlock();
    if (any_idle) wake_.notify_one();
  }

  void add_thread() {
    threads_.emplace_back([this] { work(); });
    ++idle_;
  }

  void work() {
    name_this_thread(name_);
    std::unique_lock lock(mutex_);
    while (!stopped_) {
      take_due_timers();
      if (!ready_.empty()) {
        run_next(lock);
      } else if (timers_.empty()) {
        wake_.wait(lock);
      } else {
        wake_.wait_until(lock, Instant(timers_.begin()->first));
      }
    }
  }

  void take_due_timers() {
    if (timers_.empty()) return;
    const Instant now = std::chrono::steady_clock::now();
    while (!timers_.empty() && timers_.begin()->first <= now) {
      ready_.push_back(std::move(timers_.extract(timers_.begin()).mapped()));
    }
  }

  void run_next(std::unique_lock<std::mutex>& lock) {
    Task task = std::move(ready_.front());
    ready_.pop_front();
    --idle_;
    // Timers that fell due together need more hands, and someone must be left to watch the others.
    if (!ready_.empty() || (idle_ == 0 && !timers_.empty())) wake_one(lock);
    if (lock.owns_lock()) lock.unlock();
    task();
    task = nullptr;
    lock.lock();
    ++idle_;
  }

  const std::string name_;
  const size_t max_threads_;
  std::mutex stop_mutex_;
  std::mutex mutex_;  // guards all below
  std::condition_variable wake_;
  std::deque<Task> ready_;
  std::multimap<Instant, Task> timers_;
  std::vector<std::jthread> threads_;  // fixed once stopped
  size_t idle_ = 0;                    // threads that are not running a task
  bool stopped_ = false;
};

class SystemScheduler final : public Scheduler {
 public:
  std::unique_ptr<Executor> make_executor(std::string_view name, unsigned threads) override {
    return std::make_unique<ThreadPool>(name, threads);
  }
};

}  // namespace

Scheduler& system_scheduler() {
  static SystemScheduler scheduler;
  return scheduler;
}

void name_this_thread(std::string_view name) {
  constexpr size_t kLongestName = 15;
  ::pthread_setname_np(::pthread_self(), std::string(name.substr(0, kLongestName)).c_str());
}

}  // namespace tidemark
