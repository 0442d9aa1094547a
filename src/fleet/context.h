// What every part of one node's fleet logic shares. All of that logic runs on `loop`, unless it says
// otherwise, and hands heavy work to the other executors.
#pragma once

#include <chrono>
#include <expected>
#include <string>
#include <utility>

#include "base/attempt.h"
#include "fleet/network.h"
#include "fleet/tuning.h"
#include "history/slice_catalog.h"
#include "replica/replica.h"

namespace tidemark {

inline uint64_t to_millis(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(std::max(duration, Duration::zero())).count();
}

// For numbers from a peer: capped at a century, so that sums of instants cannot overflow.
inline Duration from_millis(uint64_t millis) {
  return std::chrono::milliseconds(std::min<uint64_t>(millis, uint64_t{100} * 365 * 86'400'000));
}

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

struct FleetContext {
  Environment environment;
  FleetTuning tuning;
  Network& network;
  Replica& replica;
  Executor& loop;     // one thread
  Executor& steps;    // one thread, for live steps, which must not queue behind bodies
  Executor& workers;  // tuning.workers threads
  Executor& saves;    // a thread for each of the fleet's four lists, since their disks may hang
  Path directory;
  mutable uint64_t id = 0;  // 0 on a primary. A follower that turns out to be a clone changes it.
  std::string name;
  mutable Revocations revoked;  // that the node enforces; only its RevocationFile changes them
  mutable std::function<void(Bytes)> take_revocations = [](Bytes) {};  // its RevocationFile::merge
  mutable SliceCatalog slices;  // but for the removed; empty on a follower of one
  // On a member, until it is the primary and has learnt a quorum's. None may be signed meanwhile.
  mutable bool slices_in_doubt = false;

  [[nodiscard]] Instant now() const { return environment.clock.now(); }
  // Whether a node with that cache reads its disk for many of the pages that it needs.
  [[nodiscard]] bool data_outgrows(uint64_t cache_bytes) const {
    return replica.status().store.used_bytes / 3 > cache_bytes;
  }
  // From three quarters to five quarters of it, so that a crowd spreads out.
  [[nodiscard]] Duration jittered(Duration duration) const {
    return duration * static_cast<int64_t>(768 + environment.random.next() % 512) / 1024;
  }

  // Runs `work` on `executor`, then `done` on the loop with its result or its Error.
  template <class Work, class Then>
  void offload(Executor& executor, Work work, Then done) const {
    executor.post([&loop = loop, work = std::move(work), done = std::move(done)]() mutable {
      loop.post([result = attempt(work), done = std::move(done)]() mutable { done(std::move(result)); });
    });
  }

  // As Replica::hold, for a transfer. `let_go` runs on the loop, and only while the result is kept.
  [[nodiscard]] std::shared_ptr<void> hold(Version version, std::function<void()> let_go) const {
    const auto held = std::make_shared<std::shared_ptr<void>>();
    const auto if_held = [weak = std::weak_ptr(held), let_go = std::move(let_go)] {
      if (!weak.expired()) let_go();
    };
    *held = replica.hold(version, [this, if_held] { loop.post(if_held); }, true);
    return held;
  }

  // Runs `task` on the loop now and after each `interval`, until the loop stops.
  void repeat(Duration interval, std::function<void()> task, Duration delay = {}) const {
    loop.post_after(delay, [this, interval, task = std::move(task)]() mutable {
      task();
      repeat(interval, std::move(task), interval);
    });
  }
};

}  // namespace tidemark
