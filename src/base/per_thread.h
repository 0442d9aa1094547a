// Storage for each thread that is still there while the thread or the process ends. A thread_local with a
// destructor is not: exit() destroys it before the statics, which may hold a store.
#pragma once

#include <pthread.h>

#include "base/error.h"

namespace tidemark {

// There is one for each thread and Tag.
template <class T, class Tag = T>
T& per_thread() {
  thread_local T* own = nullptr;
  if (own == nullptr) [[unlikely]] {
    // These run after a thread's thread_locals are destroyed, and again if they are set meanwhile.
    static const pthread_key_t key = [] {
      pthread_key_t made{};
      TIDEMARK_CHECK(pthread_key_create(&made, [](void* value) {
                       delete static_cast<T*>(value);
                       own = nullptr;
                     }) == 0);
      return made;
    }();
    own = new T();
    TIDEMARK_CHECK(pthread_setspecific(key, own) == 0);
  }
  return *own;
}

}  // namespace tidemark
