#include "support/sim_scheduler.h"

#include <algorithm>
#include <deque>

#include "support/fiber.h"

namespace tidemark {

// An executor's tasks. It is shared with the events that will run them, which may outlive the executor.
class SimScheduler::Queue : public std::enable_shared_from_this<Queue> {
 public:
  class Handle final : public Executor {
   public:
    explicit Handle(std::shared_ptr<Queue> queue) : queue_(std::move(queue)) {}
    ~Handle() override { queue_->stop(); }
    void post(Task task) override { queue_->post(std::move(task)); }
    void post_after(Duration delay, Task task) override { queue_->post_after(delay, std::move(task)); }
    void stop() override { queue_->stop(); }

   private:
    std::shared_ptr<Queue> queue_;
  };

  Queue(SimScheduler& scheduler, unsigned threads, std::shared_ptr<ProcessState> process)
      : scheduler_(scheduler), threads_(threads), process_(std::move(process)) {}

  [[nodiscard]] ProcessState& process() const { return *process_; }
  void task_ended() {
    --busy_threads_;
    if (!ready_.empty()) schedule(scheduler_.draw_wait());
  }

 private:
  void post(Task task) {
    if (stopped_) return;
    ready_.push_back(std::move(task));
    schedule(scheduler_.draw_wait());
  }

  void post_after(Duration delay, Task task) {
    if (stopped_) return;
    const uint64_t id = timers_added_++;
    timers_.emplace(id, std::move(task));
    scheduler_.after(delay, [self = shared_from_this(), id] {
      if (!self->stopped_) self->post(std::move(self->timers_.extract(id).mapped()));
    });
  }

  void stop() {
    stopped_ = true;
    scheduler_.wait_until([&] { return busy_threads_ == 0; });
    const auto ready = std::exchange(ready_, {});
    const auto timers = std::exchange(timers_, {});
  }

  void schedule(Duration wait) {
    if (std::exchange(scheduled_, true)) return;
    scheduler_.after(wait, [self = shared_from_this()] { self->run_one(); });
  }

  void run_one() {
    scheduled_ = false;
    if (stopped_ || process_->killed || ready_.empty() || busy_threads_ == threads_) return;
    if (const Instant now = scheduler_.clock_.now(); now < process_->paused_until) {
      return schedule(process_->paused_until - now + scheduler_.draw_wait());
    }
    // With several threads, any of the first few may be the first to get anywhere.
    const size_t running = std::min<size_t>(threads_ - busy_threads_, ready_.size());
    const auto chosen = ready_.begin() + static_cast<ptrdiff_t>(scheduler_.random_.below(running));
    Task task = std::move(*chosen);
    ready_.erase(chosen);
    if (!ready_.empty()) schedule(scheduler_.draw_wait());
    if (scheduler_.timing_.interleaves) {
      ++busy_threads_;
      return scheduler_.begin(std::move(task), shared_from_this());
    }
    task();
    if (process_->after_task) process_->after_task();
  }

  SimScheduler& scheduler_;
  unsigned threads_;
  std::shared_ptr<ProcessState> process_;
  std::deque<Task> ready_;
  std::map<uint64_t, Task> timers_;
  uint64_t timers_added_ = 0;
  unsigned busy_threads_ = 0;
  bool scheduled_ = false;
  bool stopped_ = false;
};

struct SimScheduler::Running {
  uint64_t id = 0;
  Fiber::Ptr fiber;
  std::shared_ptr<Queue> queue;
  uint64_t turn = 0;   // counts its resumptions, so that it is woken only once from each wait
  bool stuck = false;  // it did nothing in its last turn but find that it must wait on
};

SimScheduler::~SimScheduler() {
  if (interleaving_ == this) interleaving_ = nullptr;
  // Destroying a task may add another.
  while (!tasks_.empty()) {
    free_slots_.clear();
    const auto dropped = std::exchange(tasks_, {});
  }
}

std::unique_ptr<Executor> SimScheduler::make_executor(std::string_view /*name*/, unsigned threads) {
  return make_executor(threads, std::make_shared<ProcessState>());
}

std::unique_ptr<Executor> SimScheduler::make_executor(unsigned threads,
                                                      std::shared_ptr<ProcessState> process) {
  TIDEMARK_CHECK(threads > 0);
  return std::make_unique<Queue::Handle>(std::make_shared<Queue>(*this, threads, std::move(process)));
}

void SimScheduler::set_timing(const Timing& timing) {
  timing_ = timing;
  if (timing.interleaves) interleaving_ = this;
}

void SimScheduler::begin(Task task, std::shared_ptr<Queue> queue) {
  const uint64_t id = events_added_++;
  begun_.emplace(id, std::make_shared<Running>(Running{id, Fiber::make(std::move(task)), std::move(queue)}));
  resume(id);
}

void SimScheduler::resume(uint64_t id) {
  const std::shared_ptr<Running> task = begun_.at(id);
  ProcessState& process = task->queue->process();
  ++task->turn;
  task->stuck = false;
  running_ = task.get();
  const bool ended = task->fiber->resume();
  running_ = nullptr;
  if (task->stuck) return;
  for (const uint64_t blocked : std::exchange(process.blocked, {})) resume_after(draw_wait(), blocked);
  if (ended) {
    begun_.erase(id);
    task->queue->task_ended();
  }
  if (process.after_task) process.after_task();
}

void SimScheduler::resume_after(Duration delay, uint64_t id) {
  if (!begun_.contains(id)) return;
  after(delay, [this, id, turn = begun_.at(id)->turn] {
    const auto task = begun_.find(id);
    if (task == begun_.end() || task->second->turn != turn) return;
    const Duration paused = task->second->queue->process().paused_until - clock_.now();
    paused > Duration::zero() ? resume_after(paused, id) : resume(id);
  });
}

void SimScheduler::sleep(Duration duration) {
  if (running_ == nullptr) return;
  resume_after(duration, running_->id);
  running_->fiber->yield();
}

void SimScheduler::maybe_preempt() {
  if (running_ != nullptr && timing_.preempt_chance > 0 && random_.chance(timing_.preempt_chance))
    sleep(draw_wait());
}

void SimScheduler::without_preemption(const std::function<void()>& work) {
  const double chance = std::exchange(timing_.preempt_chance, 0);
  work();
  timing_.preempt_chance = chance;
}

void SimScheduler::wait_until(const std::function<bool()>& ready) {
  for (bool again = false; running_ != nullptr; again = true) {
    if (ready()) return;
    running_->stuck = again;
    running_->queue->process().blocked.push_back(running_->id);
    running_->fiber->yield();
  }
  size_t fruitless_turns = 0;
  for (uint64_t last = 0; !ready();) {
    TIDEMARK_CHECK(!begun_.empty() && fruitless_turns <= begun_.size() && "deadlock");
    const auto next = begun_.upper_bound(last);
    const std::shared_ptr<Running> task = (next == begun_.end() ? begun_.begin() : next)->second;
    resume(last = task->id);
    fruitless_turns = task->stuck ? fruitless_turns + 1 : 0;
  }
}

Duration SimScheduler::draw_wait() {
  const bool stalls = timing_.stall_chance > 0 && random_.chance(timing_.stall_chance);
  return random_.between(Duration(1), stalls ? timing_.longest_stall : timing_.longest_wait);
}

void SimScheduler::after(Duration delay, Task task) {
  size_t slot = tasks_.size();
  if (free_slots_.empty()) {
    tasks_.push_back(std::move(task));
  } else {
    slot = free_slots_.back();
    free_slots_.pop_back();
    tasks_[slot] = std::move(task);
  }
  constexpr Duration kNever = std::chrono::years(100);
  heap_.push_back({clock_.now() + std::clamp(delay, Duration::zero(), kNever), events_added_++, slot});
  std::ranges::push_heap(heap_, std::greater{});
}

bool SimScheduler::step() {
  if (heap_.empty()) return false;
  std::ranges::pop_heap(heap_, std::greater{});
  const Event event = heap_.back();
  heap_.pop_back();
  Task task = std::exchange(tasks_[event.slot], nullptr);
  free_slots_.push_back(event.slot);
  if (const Instant now = clock_.now(); event.due > now) clock_.advance(event.due - now);
  task();
  return true;
}

void SimScheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool SimScheduler::run_until(const std::function<bool()>& done, Duration limit) {
  const Instant end = clock_.now() + limit;
  while (!done()) {
    if (heap_.empty() || heap_.front().due > end) {
      clock_.advance(std::max(Duration::zero(), end - clock_.now()));
      return false;
    }
    step();
  }
  return true;
}

}  // namespace tidemark
