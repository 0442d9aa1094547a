// The clients that wait for a change in a range. To the node they are one waiter, so however many there are,
// a new version costs it one call. A thread of the watch's own then looks at each range, and rests long
// enough between such sweeps to use a tenth of a core at most.
#pragma once

#include <vector>

#include "io/executor.h"
#include "node/node.h"

namespace tidemark::server {

class ChangeWatch {
 public:
  explicit ChangeWatch(Node& node) : node_(node) {}
  // Drops the callbacks that have not run.
  ~ChangeWatch() { thread_->stop(); }

  // Ends with whether to read now, and with false only at the timeout. The node has reached `since`.
  // Thread-safe.
  void add(Version since, KeyRange range, Duration timeout, Done<bool> done);

 private:
  struct Waiter {
    Version since;  // moves on while the range stays the same
    KeyRange range;
    Done<bool> done;
    std::optional<uint64_t> restore_id;

    void end(bool read_now) {
      if (done) std::exchange(done, nullptr)(read_now);
    }
  };

  // Null if the node shows none.
  [[nodiscard]] SnapshotPtr view() const;
  static void look(Waiter& waiter, const SnapshotPtr& view);
  void sweep_after(Version version, Duration rest);
  void sweep();

  Node& node_;
  // Shared with the node's callback, which may outlive the watch.
  std::shared_ptr<Executor> thread_ = system_scheduler().make_executor("changes", 1);
  std::vector<std::shared_ptr<Waiter>> waiters_;  // a sweep is planned unless it is empty
};

}  // namespace tidemark::server
