// Asks the kernel for ranges of one file from a thread of its own. Starting a read takes some 6 µs a page, a
// third of all that a walk of cold pages does.
#pragma once

#include <mutex>
#include <vector>

#include "io/executor.h"

namespace tidemark {

class Prefetcher {
 public:
  // The descriptor stays open until stop().
  explicit Prefetcher(int descriptor) : descriptor_(descriptor) {}

  // Thread-safe. A hint, so it is dropped if too many are waiting.
  void add(uint64_t offset, uint64_t size);
  void stop() { executor_->stop(); }

 private:
  struct Range {
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  void drain();

  const int descriptor_;
  std::mutex mutex_;  // guards the next two
  std::vector<Range> waiting_;
  bool draining_ = false;
  const std::unique_ptr<Executor> executor_ = system_scheduler().make_executor("read-ahead", 1);
};

}  // namespace tidemark
