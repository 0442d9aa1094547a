#include "support/fiber.h"

#include <cxxabi.h>
#include <sys/mman.h>

#include <vector>

// Null unless AddressSanitizer is linked in.
extern "C" {
[[gnu::weak]] void __sanitizer_start_switch_fiber(void** saved, const void* stack, size_t bytes);
[[gnu::weak]] void __sanitizer_finish_switch_fiber(void* saved, const void** old_stack, size_t* old_bytes);
}

namespace tidemark {
namespace {

constexpr size_t kStackBytes = 1 << 20;
constexpr size_t kGuardBytes = 1 << 16;

// Never destroyed, as its fibers never end: each waits for its next task.
std::vector<Fiber*>& spare_fibers() {
  static auto* const spare = new std::vector<Fiber*>;
  return *spare;
}

}  // namespace

Fiber::Fiber() {
  void* stack =
      ::mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  TIDEMARK_CHECK(stack != MAP_FAILED && ::mprotect(stack, kGuardBytes, PROT_NONE) == 0 &&
                 ::getcontext(&context_) == 0);
  stack_ = stack;
  context_.uc_stack = {stack, 0, kStackBytes};
  ::makecontext(&context_, reinterpret_cast<void (*)()>(&serve), 1, this);
  // AddressSanitizer would otherwise forget, at each switch, what it knows of this stack.
  context_.uc_stack = {};
}

Fiber::Ptr Fiber::make(Task task) {
  std::vector<Fiber*>& spare = spare_fibers();
  if (spare.empty()) spare.push_back(new Fiber);
  Ptr fiber(spare.back());
  spare.pop_back();
  fiber->task_ = std::move(task);
  fiber->ended_ = false;
  return fiber;
}

void Fiber::Recycle::operator()(Fiber* fiber) const {
  TIDEMARK_CHECK(fiber->ended_);
  spare_fibers().push_back(fiber);
}

bool Fiber::resume() {
  swap_exceptions();
  void* saved = nullptr;
  if (__sanitizer_start_switch_fiber != nullptr) __sanitizer_start_switch_fiber(&saved, stack_, kStackBytes);
  ::swapcontext(&caller_, &context_);
  if (__sanitizer_finish_switch_fiber != nullptr) __sanitizer_finish_switch_fiber(saved, nullptr, nullptr);
  swap_exceptions();
  return ended_;
}

void Fiber::yield() {
  void* saved = nullptr;
  if (__sanitizer_start_switch_fiber != nullptr)
    __sanitizer_start_switch_fiber(&saved, caller_stack_, caller_stack_bytes_);
  ::swapcontext(&context_, &caller_);
  arrive(saved);
}

void Fiber::arrive(void* saved) {
  if (__sanitizer_finish_switch_fiber != nullptr)
    __sanitizer_finish_switch_fiber(saved, &caller_stack_, &caller_stack_bytes_);
}

void Fiber::serve(Fiber* self) noexcept {
  self->arrive(nullptr);
  while (true) {
    std::exchange(self->task_, nullptr)();
    self->ended_ = true;
    self->yield();
  }
}

void Fiber::swap_exceptions() {
  std::swap(exceptions_, *reinterpret_cast<Exceptions*>(abi::__cxa_get_globals()));
}

}  // namespace tidemark
