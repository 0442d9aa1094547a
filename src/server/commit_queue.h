// The commits of one event loop. Those of one turn go to the node in one call and come back in one
// wake-up. Results are handed out in the order of the commits, whatever order the node reports them in.
#pragma once

#include <deque>
#include <optional>

#include "server/context.h"
#include "server/task_queue.h"

namespace tidemark::server {

class Connection;

class CommitQueue {
 public:
  CommitQueue(Context& context, Counters& counters, std::shared_ptr<TaskQueue> task_queue)
      : context_(context), counters_(counters), task_queue_(std::move(task_queue)) {}

  // Returns the memory that the commit is taken to hold until Connection::finish_commit.
  size_t add(Commit commit, std::shared_ptr<Connection> owner);
  // With `may_wait`, this thread may write and sync them itself.
  void submit(bool may_wait);
  [[nodiscard]] bool empty() const { return commits_.empty(); }
  // Whether the server has so much outstanding that a connection should wait for its own results first.
  [[nodiscard]] bool crowded() const;

 private:
  struct Owner {
    std::shared_ptr<Connection> connection;
    size_t bytes;
  };
  struct Batch {
    std::vector<Owner> owners;
    size_t bytes;
    Claim claim;
    Instant submitted;
    std::optional<std::vector<CommitResult>> results;
  };

  void hand_out_results();
  void count(const Batch& batch);

  Context& context_;
  Counters& counters_;
  std::shared_ptr<TaskQueue> task_queue_;
  std::vector<Commit> commits_;  // of this turn
  std::vector<Owner> owners_;
  size_t bytes_ = 0;
  std::deque<Batch> submitted_;
};

}  // namespace tidemark::server
