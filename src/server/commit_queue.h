// The commits of one event loop. Those of one turn go to the node together, and mostly come back together.
// Each connection gets its results in the order of its commits, whatever order the node reports them in. A
// commit counts in the budget until its result.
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
  Sender sender = new_sender();
  uint64_t added = 0;
  uint64_t answered = 0;  // by the node
  uint64_t finished = 0;
  uint64_t submitted = 0;
  size_t call = 0;                   // of this turn, that has the commits which are not yet submitted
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
  [[nodiscard]] bool empty() const { return bytes_ == 0; }
  // Whether a connection with so much outstanding may add another commit, or must wait for results first.
  [[nodiscard]] bool has_room(size_t own_bytes) const;

 private:
  struct Owner {
    std::shared_ptr<CommitLine> line;
    uint64_t place;
    size_t bytes;
  };
  struct Batch {
    std::vector<Owner> owners;
    size_t unanswered;
    size_t bytes;
    Claim claim;
    Instant submitted;
  };
  struct Call {
    std::vector<Commit> commits;
    std::vector<Owner> owners;
  };

  // Nothing slows a client that leaves before its result, so only a refusal bounds what such clients leave.
  [[nodiscard]] bool clogged() const;
  void count_as(Batch& batch, size_t bytes);
  void submit(Call call, bool may_wait);
  void finish(uint64_t serial, size_t first, std::vector<CommitResult> results);
  void hand_out(const Owner& owner, CommitResult result);
  void count(size_t commits, Instant submitted);

  Context& context_;
  Counters& counters_;
  std::shared_ptr<TaskQueue> task_queue_;
  // Of this turn. A call takes memory until its last result, so a connection that has commits waiting from an
  // earlier turn gets a call of its own. The others share the first.
  std::vector<Call> calls_{1};
  size_t bytes_ = 0;
  size_t new_lines_ = 0;                 // which the context does not count yet
  std::map<uint64_t, Batch> submitted_;  // by serial
  uint64_t next_serial_ = 0;
};

}  // namespace tidemark::server
