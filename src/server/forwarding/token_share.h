// What the followers of one token may take of the primary: a rate of requests, and a few of its threads.
// Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "io/environment.h"
#include "io/executor.h"

namespace tidemark::server {

// Keeps all but a few tasks out of a pool, so that the pool's other users wait for those few at most.
class PoolShare {
 public:
  explicit PoolShare(unsigned threads) : free_threads_(threads) {}

  // `task` must keep this alive.
  void post(Executor& pool, Task task);
  // Once the pool has stopped.
  void drop_waiting();

 private:
  void run(Executor& pool, Task task);

  std::mutex mutex_;  // guards all below
  unsigned free_threads_;
  std::deque<Task> waiting_;
};

class TokenShare {
 public:
  explicit TokenShare(size_t requests_per_second)
      : per_request_(1e9 / static_cast<double>(requests_per_second)) {}

  [[nodiscard]] bool allows(Instant now) const;
  void charge(double requests, Instant now);

  // What counts as one more request.
  static constexpr double kBytes = 2048;
  static constexpr double kOperations = 10;
  static constexpr std::chrono::duration<double, std::micro> kTime{10};  // of an event loop or the writer
  // What a transaction that scans counts as, until it has run.
  static constexpr double kScanDeposit = 500;

  std::atomic<size_t> connections = 0;  // each until its last read has ended
  PoolShare short_reads{8};
  PoolShare long_reads{2};

 private:
  const std::chrono::duration<double, std::nano> per_request_;
  std::atomic<Instant> paid_until_;
};

using TokenSharePtr = std::shared_ptr<TokenShare>;

}  // namespace tidemark::server
