// Where logic runs. Real executors own threads; a simulation runs every task on one, in a seeded order.
// So a task never sleeps or waits for another task: it does a bounded piece of work and posts the rest.
#pragma once

#include <expected>
#include <functional>

#include "io/environment.h"

namespace tidemark {

using Task = std::move_only_function<void()>;
template <class T>
using Done = std::move_only_function<void(std::expected<T, Error>)>;

class Executor {
 public:
  // Waits for running tasks, and drops the others.
  virtual ~Executor() = default;
  virtual void post(Task task) = 0;
  virtual void post_after(Duration delay, Task task) = 0;
  // As the destructor, but the executor stays valid and drops what is posted later. Stop all of a node's
  // executors before destroying anything that their tasks use. Never call it from the executor's own task.
  virtual void stop() = 0;
  // From within a task, under heavy load only. If tasks are following closely on each other and cores are
  // plentiful, its thread then looks out for the next for a moment before it sleeps, which spends processor
  // time to save a wake-up.
  virtual void stay_awake() {}
};

class Scheduler {
 public:
  virtual ~Scheduler() = default;
  // With one thread, tasks run one at a time in the order posted. Threads exist only while needed.
  virtual std::unique_ptr<Executor> make_executor(std::string_view name, unsigned threads) = 0;
  // For tasks that a client is waiting for. Those of other executors give way: see base/give_way.h.
  virtual std::unique_ptr<Executor> make_prompt_executor(std::string_view name, unsigned threads) {
    return make_executor(name, threads);
  }
};

Scheduler& system_scheduler();

// As top and debuggers show it.
void name_this_thread(std::string_view name);

}  // namespace tidemark
