// The commits of one event loop. Those of one turn go to the node in one call and come back in one
// wake-up. Each connection gets its results in the order of its commits, whatever order the node reports
// them in. A commit counts in the budget until the node has freed it, and its bookkeeping until its result.
#pragma once

#include <map>
#include <optional>

#include "server/context.h"
#include "server/task_queue.h"

namespace tidemark::server {

class Connection;

// One connection's commits, which may outlast it.
struct CommitLine {
  struct Result {
    CommitResult result;
    size_t bytes;
  };

  Connection* connection = nullptr;  // null once it has closed
  uint64_t added = 0;
  uint64_t finished = 0;
  std::map<uint64_t, Result> early;  // by their places in the line
};

class CommitQueue {
 public:
  CommitQueue(Context& context, Counters& counters, std::shared_ptr<TaskQueue> task_queue)
      : context_(context), counters_(counters), task_queue_(std::move(task_queue)) {}

  // Returns the memory that the commit is taken to hold until Connection::finish_commit. That includes
  // `reply_bytes`, which the connection keeps meanwhile.
  size_t add(Commit commit, const std::shared_ptr<CommitLine>& line, size_t reply_bytes);
  // Its connection has closed.
  void abandon(CommitLine& line);
  // With `may_wait`, this thread may write and sync them itself.
  void submit(bool may_wait);
  [[nodiscard]] bool empty() const { return commits_.empty(); }
  // Whether the server has so much outstanding that a connection should wait for its own results first.
  [[nodiscard]] bool crowded() const;

 private:
  struct Owner {
    std::shared_ptr<CommitLine> line;
    uint64_t place;
    size_t bytes;
  };
  struct Batch {
    std::vector<Owner> owners;
    size_t bytes;
    Claim claim;
    Instant submitted;
  };

  // Nothing slows a client that leaves before its result, so only a refusal bounds what such clients leave.
  [[nodiscard]] bool clogged() const;
  void count_as(Batch& batch, size_t bytes);
  void finish(uint64_t serial, std::vector<CommitResult> results);
  void hand_out(const Owner& owner, CommitResult result);
  void count(const Batch& batch);

  Context& context_;
  Counters& counters_;
  std::shared_ptr<TaskQueue> task_queue_;
  std::vector<Commit> commits_;  // of this turn
  std::vector<Owner> owners_;
  size_t bytes_ = 0;
  std::map<uint64_t, Batch> submitted_;  // by serial
  uint64_t next_serial_ = 0;
};

}  // namespace tidemark::server
