// Hands out the published snapshot without a lock or a count that all readers share. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "base/brief_mutex.h"
#include "store/snapshot.h"
#include "store/tree/tree_change.h"

namespace tidemark {

class CurrentSnapshot {
 public:
  struct State {
    SnapshotPtr snapshot;
    Generation generation = 0;
    uint64_t changes = 0;
  };

  [[nodiscard]] State state() const;
  // Never older than one that any thread has been given.
  [[nodiscard]] SnapshotPtr get() const;
  // Ignores a state that is not newer.
  void publish(State state);

 private:
  // A copy for some of the threads, with a count of its own.
  struct alignas(64) Stripe {
    std::mutex mutex;
    SnapshotPtr snapshot;
    Generation generation = 0;
  };

  mutable BriefMutex mutex_;  // held only to copy a pointer
  State state_;
  mutable std::atomic<uint64_t> filled_ = 0;  // a bit for each stripe
  alignas(64) std::atomic<Generation> generation_ = 0;
  mutable std::array<Stripe, 64> stripes_;
};

}  // namespace tidemark
