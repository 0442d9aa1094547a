// Runs every executor's tasks on the calling thread, in virtual time and in an order drawn from a seed.
// Not thread-safe. It must outlive its executors.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "io/executor.h"
#include "support/seeded_random.h"
#include "support/sim_clock.h"

namespace tidemark {

class SimScheduler final : public Scheduler {
 public:
  // How long a task waits for its thread. The rare long stalls are what reorder whole phases of work.
  struct Timing {
    Duration longest_wait = std::chrono::microseconds(50);
    double stall_chance = 0;
    Duration longest_stall = std::chrono::milliseconds(100);
    // Whether a task can be set aside part way, by sleep() or wait_until(). If it may then hold a mutex, link
    // in something that turns waits for mutexes into wait_until(), as the simulator does.
    bool interleaves = false;
    double preempt_chance = 0;  // at each maybe_preempt()
  };

  SimScheduler(SimClock& clock, uint64_t seed) : clock_(clock), random_(seed) {}
  ~SimScheduler() override;

  std::unique_ptr<Executor> make_executor(std::string_view name, unsigned threads) override;
  void set_timing(const Timing& timing);
  [[nodiscard]] const Timing& timing() const { return timing_; }
  void end_stalls() { timing_.stall_chance = 0; }
  [[nodiscard]] SimClock& clock() const { return clock_; }

  // An event of the world itself, at an exact time. Events of one time run in the order added.
  void after(Duration delay, Task task);

  // Advances the clock to the next event and runs it. False if there is none.
  bool step();
  void run_for(Duration duration);
  // False if `limit` of virtual time passes first.
  bool run_until(const std::function<bool()>& done, Duration limit = std::chrono::minutes(1));

  // The scheduler that interleaves tasks, if there is one.
  static SimScheduler* interleaving() { return interleaving_; }
  // These two do nothing outside a task, or unless tasks interleave.
  void sleep(Duration duration);
  void maybe_preempt();
  // For the simulated world's own work, when a task calls into it.
  void without_preemption(const std::function<void()>& work);
  // For what only another task of the same process can bring about, such as the release of a lock.
  // Outside a task, it hurries on those that were set aside. Aborts if that cannot help.
  void wait_until(const std::function<bool()>& ready);

 private:
  friend class SimProcess;
  class Queue;
  struct Running;
  struct ProcessState {
    Instant paused_until;
    bool killed = false;
    std::function<void()> after_task;
    std::vector<uint64_t> blocked;  // its tasks in wait_until()
  };
  struct Event {
    Instant due;
    uint64_t order;
    size_t slot;  // of its task, which stays put while the heap moves
    auto operator<=>(const Event&) const = default;
  };

  std::unique_ptr<Executor> make_executor(unsigned threads, std::shared_ptr<ProcessState> process);
  Duration draw_wait();
  void begin(Task task, std::shared_ptr<Queue> queue);
  void resume(uint64_t id);
  void resume_after(Duration delay, uint64_t id);

  static inline SimScheduler* interleaving_ = nullptr;

  SimClock& clock_;
  SeededRandom random_;
  Timing timing_;
  std::vector<Event> heap_;
  std::vector<Task> tasks_;
  std::vector<size_t> free_slots_;
  uint64_t events_added_ = 0;
  std::map<uint64_t, std::shared_ptr<Running>> begun_;  // tasks that have not ended
  Running* running_ = nullptr;
};

// The executors of one simulated process, which can be frozen or killed together.
class SimProcess final : public Scheduler {
 public:
  // `after_task` is called whenever one of its tasks ends or is set aside.
  explicit SimProcess(SimScheduler& scheduler, std::function<void()> after_task = {})
      : scheduler_(scheduler) {
    state_->after_task = std::move(after_task);
  }

  std::unique_ptr<Executor> make_executor(std::string_view /*name*/, unsigned threads) override {
    return scheduler_.make_executor(threads, state_);
  }
  void pause_for(Duration duration) { state_->paused_until = scheduler_.clock().now() + duration; }
  // None of its tasks begins from now on.
  void kill() { state_->killed = true; }

 private:
  SimScheduler& scheduler_;
  std::shared_ptr<SimScheduler::ProcessState> state_ = std::make_shared<SimScheduler::ProcessState>();
};

}  // namespace tidemark
