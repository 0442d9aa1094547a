#include "io/executor.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/brief_mutex.h"
#include "base/give_way.h"
#include "io/cores.h"

namespace tidemark {
namespace {

constexpr Duration kIdleLife = std::chrono::seconds(5);
constexpr Duration kAwake = std::chrono::microseconds(300);
constexpr unsigned kLeastCoresToSpin = 16;

thread_local bool stays_awake = false;

// A new thread inherits the mask. Signals for the process then go to the program's own threads, as one that
// uses sigwait() needs. Those of a fault or a profiler must reach the thread that they concern.
class SignalsBlocked {
 public:
  SignalsBlocked() {
    sigset_t blocked;
    sigfillset(&blocked);
    for (const int own : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGPROF, SIGSEGV, SIGSYS, SIGTRAP})
      sigdelset(&blocked, own);
    pthread_sigmask(SIG_BLOCK, &blocked, &before_);
  }
  SignalsBlocked(const SignalsBlocked&) = delete;
  ~SignalsBlocked() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

class ThreadPool final : public Executor {
 public:
  ThreadPool(std::string_view name, unsigned threads, bool background)
      : name_(name), max_threads_(threads), background_(background) {
    TIDEMARK_CHECK(threads > 0);
  }
  ~ThreadPool() override { stop(); }

  void post(Task task) override {
    std::unique_lock<std::mutex> lock(mutex_);
    if (stopped_) return;
    ready_.push_back(std::move(task));
    posted_.fetch_add(1, std::memory_order_relaxed);
    wake_one(lock);
  }

  void post_after(Duration delay, Task task) override {
    constexpr Duration kNever = std::chrono::years(100);  // keeps the sum from overflowing
    const Instant due = std::chrono::steady_clock::now() + std::min(delay, kNever);
    std::unique_lock<std::mutex> lock(mutex_);
    if (stopped_) return;
    const auto added = timers_.emplace(due, std::move(task));
    if (added != timers_.begin()) return;
    // Every waiting thread has the old deadline, and any one of them may take a long task before the new.
    if (max_threads_ > 1) wake_all();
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
      wake_all();
    }
    threads_.clear();
    retired_ = {};
  }

  void stay_awake() override { stays_awake = has_cores_to_spare_; }

 private:
  // One for each thread. Signalling a shared one makes glibc wait until earlier waiters have run, which held
  // a busy pool to one task for each wake-up latency.
  using Wake = std::shared_ptr<std::condition_variable>;

  void wake_one(std::unique_lock<std::mutex>& lock) {
    const bool short_handed = idle_ == 0 || ready_.size() > idle_;
    if (short_handed && threads_.size() < max_threads_ && add_thread()) return;
    const size_t already_woken = idle_ - sleepers_.size();
    if (sleepers_.empty() || already_woken >= std::max<size_t>(ready_.size(), 1)) return;
    // The latest to sleep has the warmest cache, and threads that are not needed are left to retire.
    const Wake wake = std::move(sleepers_.back());
    sleepers_.pop_back();
    lock.unlock();
    wake->notify_one();
  }

  void wake_all() {
    for (const Wake& wake : std::exchange(sleepers_, {})) wake->notify_one();
  }

  bool add_thread() {
    try {
      const SignalsBlocked blocked;
      threads_.emplace_back([this] { work(); });
    } catch (const std::system_error& error) {
      // Fewer threads only cost time. With none, tasks would wait unseen, and a poster cannot undo its work.
      if (!threads_.empty()) return false;
      say_last_words(fmt::format("cannot start a thread for '{}': {}; raise the limits on tasks and memory",
                                 name_, error.what()));
      std::abort();
    }
    ++idle_;
    return true;
  }

  void work() {
    name_this_thread(name_);
    const Wake wake = std::make_shared<std::condition_variable>();
    std::unique_lock<std::mutex> lock(mutex_);
    Instant retire_at = Instant::max();  // while it has work
    Instant idle_since;
    while (!stopped_) {
      take_due_timers();
      if (!ready_.empty()) {
        const bool came_soon = std::chrono::steady_clock::now() < idle_since + kAwake;
        run_next(lock);
        idle_since = std::chrono::steady_clock::now();
        retire_at = Instant::max();
        if (std::exchange(stays_awake, false) && came_soon) look_out(lock, idle_since + kAwake);
        continue;
      }
      const Instant now = std::chrono::steady_clock::now();
      const bool watches_timers = !timers_.empty() && idle_ == 1;
      if (now >= retire_at && !watches_timers) return retire(lock);
      if (retire_at == Instant::max() || now >= retire_at) retire_at = now + kIdleLife;
      sleepers_.push_back(wake);
      // A copy: the wait keeps a reference, and another thread may take that timer meanwhile.
      wake->wait_until(lock,
                       Instant(timers_.empty() ? retire_at : std::min(retire_at, timers_.begin()->first)));
      std::erase(sleepers_, wake);
    }
  }

  // Meanwhile it counts as a thread that has been woken already.
  void look_out(std::unique_lock<std::mutex>& lock, Instant until) {
    while (ready_.empty() && std::chrono::steady_clock::now() < until) {
      const uint64_t seen = posted_.load(std::memory_order_relaxed);
      lock.unlock();
      while (posted_.load(std::memory_order_relaxed) == seen && std::chrono::steady_clock::now() < until)
        std::this_thread::yield();
      lock.lock();
    }
  }

  // A follower needs its workers for a snapshot, and then perhaps not for days.
  void retire(std::unique_lock<std::mutex>& lock) {
    const auto self = std::ranges::find(threads_, std::this_thread::get_id(), &std::jthread::get_id);
    const std::jthread earlier = std::exchange(retired_, std::move(*self));
    threads_.erase(self);
    --idle_;
    lock.unlock();  // before `earlier` is joined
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
    std::optional<BackgroundWork> marked;
    if (background_) marked.emplace();
    task();
    task = nullptr;
    lock.lock();
    ++idle_;
  }

  const std::string name_;
  const size_t max_threads_;
  const bool background_;
  const bool has_cores_to_spare_ = usable_cores() >= kLeastCoresToSpin;
  std::mutex stop_mutex_;
  std::atomic<uint64_t> posted_ = 0;
  BriefMutex mutex_;            // guards all below
  std::vector<Wake> sleepers_;  // idle, and not yet woken
  std::deque<Task> ready_;
  std::multimap<Instant, Task> timers_;
  std::list<std::jthread> threads_;  // fixed once stopped
  std::jthread retired_;             // the last to end, which joins the one before it
  size_t idle_ = 0;                  // threads that are not running a task
  bool stopped_ = false;
};

class SystemScheduler final : public Scheduler {
 public:
  std::unique_ptr<Executor> make_executor(std::string_view name, unsigned threads) override {
    return std::make_unique<ThreadPool>(name, threads, true);
  }
  std::unique_ptr<Executor> make_prompt_executor(std::string_view name, unsigned threads) override {
    return std::make_unique<ThreadPool>(name, threads, false);
  }
};

}  // namespace

Scheduler& system_scheduler() {
  static auto& scheduler = *new SystemScheduler;
  return scheduler;
}

void name_this_thread(std::string_view name) {
  constexpr size_t kLongestName = 15;
  ::pthread_setname_np(::pthread_self(), std::string(name.substr(0, kLongestName)).c_str());
}

}  // namespace tidemark
