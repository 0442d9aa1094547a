#pragma once

#include <pthread.h>

#include <mutex>
#include <tuple>

namespace tidemark {

// Differs in a forked child from what it was in the parent, whose threads the child lacks.
unsigned fork_depth();

// For what the whole process shares. fork() waits for it, so a child never finds it taken. Nothing else may
// be locked under it.
template <class Guarded>
std::mutex& process_mutex() {
  static auto& mutex = *new std::mutex;
  static constexpr auto kUnlock = [] { mutex.unlock(); };
  static const int failed = pthread_atfork([] { mutex.lock(); }, kUnlock, kUnlock);
  std::ignore = failed;
  return mutex;
}

// While it lives, a forked child gets a useless descriptor in place of this one. It would share the file's
// lock, and keep that after its parent's crash.
class KeptFromChildren {
 public:
  explicit KeptFromChildren(int descriptor);
  KeptFromChildren(const KeptFromChildren&) = delete;
  ~KeptFromChildren();

 private:
  int descriptor_;
};

}  // namespace tidemark
