// A task with a stack of its own, so that a simulation can set it aside part way and run others.
#pragma once

#include <ucontext.h>

#include <memory>

#include "io/executor.h"

namespace tidemark {

class Fiber {
 public:
  struct Recycle {
    void operator()(Fiber* fiber) const;
  };
  using Ptr = std::unique_ptr<Fiber, Recycle>;

  static Ptr make(Task task);
  // Runs the task until it yields or ends, and returns whether it ended. Never call it from a fiber.
  // A task that throws ends the program, as it does on a real thread.
  bool resume();
  // From the task.
  void yield();

 private:
  // The C++ ABI's record of the exceptions being handled. It is kept for each thread, so fibers must swap it.
  struct Exceptions {
    void* caught = nullptr;
    unsigned uncaught = 0;
  };

  Fiber();
  [[noreturn]] static void serve(Fiber* self) noexcept;
  void arrive(void* saved);
  void swap_exceptions();

  ucontext_t context_{};
  ucontext_t caller_{};
  Exceptions exceptions_;
  Task task_;
  bool ended_ = false;
  // For AddressSanitizer.
  const void* stack_ = nullptr;
  const void* caller_stack_ = nullptr;
  size_t caller_stack_bytes_ = 0;
};

}  // namespace tidemark
