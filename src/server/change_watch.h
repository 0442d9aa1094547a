// The clients that wait for a change in a range. To the node they are one waiter, so however many there are,
// a new version costs it one call. A thread of the watch's own then looks at the ranges that it touches, and
// rests long enough between such sweeps to use a tenth of a core at most.
#pragma once

#include "io/executor.h"
#include "node/node.h"
#include "server/ranges_in_order.h"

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
  };

  // Null if the node shows none.
  [[nodiscard]] SnapshotPtr view() const;
  static bool must_read(Waiter& waiter, const SnapshotPtr& view);
  void end(const std::shared_ptr<Waiter>& waiter, bool read_now);
  void sweep_after(const Label& swept, Duration rest);
  void sweep();

  Node& node_;
  // Shared with the node's callback, which may outlive the watch.
  std::shared_ptr<Executor> thread_ = system_scheduler().make_executor("changes", 1);
  RangesInOrder<Waiter> waiters_;
  std::optional<Label> swept_;  // set while a sweep is planned; no waiter has a change up to there
};

}  // namespace tidemark::server
