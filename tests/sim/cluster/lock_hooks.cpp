// The linker sends every lock that Tidemark takes through here. A task may lose its turn just before, and one
// that finds the lock taken waits for the holder in simulated time.
#include <pthread.h>

#include <set>

#include "page/page_pool.h"
#include "page/small_frames.h"
#include "support/sim_scheduler.h"

extern "C" {
int __real_sched_yield();
int __real_pthread_mutex_lock(pthread_mutex_t* mutex);
int __real_pthread_rwlock_rdlock(pthread_rwlock_t* lock);
int __real_pthread_rwlock_wrlock(pthread_rwlock_t* lock);
}

namespace tidemark::sim {
namespace {

// Builds with AddressSanitizer have no page pool, so its locks must not affect what a seed does.
std::set<const void*>* pool_locks = nullptr;  // never destroyed
bool learning = false;

// Before main, since a lock's own hook cannot call into the pool.
[[gnu::constructor]] void learn_pool_locks() {
  pool_locks = new std::set<const void*>;
  learning = true;
  for (uint32_t size = Geometry::kSmallestPage; size <= Geometry::kLargestPage; size *= 2) {
    PagePool::give_back(PagePool::take(size));
  }
  SmallFrames(Geometry::kSmallestPage).start_afresh();
  learning = false;
}

template <class Lock>
int take(Lock* lock, int (*try_lock)(Lock*), int (*really_lock)(Lock*)) {
  if (learning) pool_locks->insert(lock);
  SimScheduler* scheduler = SimScheduler::interleaving();
  if (scheduler == nullptr || pool_locks->contains(lock)) return really_lock(lock);
  scheduler->maybe_preempt();
  if (try_lock(lock) != 0) scheduler->wait_until([&] { return try_lock(lock) == 0; });
  return 0;
}

}  // namespace
}  // namespace tidemark::sim

extern "C" int __wrap_pthread_mutex_lock(pthread_mutex_t* mutex) {
  // Only the simulated disk has a recursive one, which keeps no fiber out.
  if (mutex->__data.__kind == PTHREAD_MUTEX_RECURSIVE) return __real_pthread_mutex_lock(mutex);
  return tidemark::sim::take(mutex, pthread_mutex_trylock, __real_pthread_mutex_lock);
}

extern "C" int __wrap_pthread_rwlock_rdlock(pthread_rwlock_t* lock) {
  return tidemark::sim::take(lock, pthread_rwlock_tryrdlock, __real_pthread_rwlock_rdlock);
}

extern "C" int __wrap_pthread_rwlock_wrlock(pthread_rwlock_t* lock) {
  return tidemark::sim::take(lock, pthread_rwlock_trywrlock, __real_pthread_rwlock_wrlock);
}

// A task that spins is waiting for another to get further.
extern "C" int __wrap_sched_yield() {
  tidemark::SimScheduler* scheduler = tidemark::SimScheduler::interleaving();
  if (scheduler == nullptr) return __real_sched_yield();
  bool waited = false;
  scheduler->wait_until([&] { return std::exchange(waited, true); });
  return 0;
}
