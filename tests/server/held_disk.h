// Keeps every operation on a test store's disk waiting until let_go().
#pragma once

#include <atomic>
#include <latch>

#include "server/paused_node.h"

namespace tidemark {

class HeldDisk {
 public:
  explicit HeldDisk(TestStore& store) {
    store.world.disk.set_fault_hook([this](const DiskOperation&) {
      if (first_.exchange(false)) reached_.count_down();
      may_go_on_.wait();
      return DiskFault::kNone;
    });
  }

  void await_operation() { reached_.wait(); }
  void let_go() { may_go_on_.count_down(); }

 private:
  std::latch reached_{1};
  std::latch may_go_on_{1};
  std::atomic<bool> first_ = true;
};

}  // namespace tidemark
