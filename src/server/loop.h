// One network thread and the connections that it owns. It never waits for a disk, except to sync the
// commits of its only connection, and takes no other connection meanwhile.
// Each turn: take finished work, serve the ready connections, then submit their commits together.
#pragma once

#include <span>
#include <thread>
#include <unordered_map>

#include "server/commit_queue.h"
#include "server/group_watch.h"

namespace tidemark::server {

class Loop {
 public:
  Loop(Context& context, Counters& counters, bool may_wait);
  ~Loop();

  void start();
  // Waits for the thread. The connections close when the loop is destroyed.
  void stop();

  // These may be called from any thread.
  [[nodiscard]] const std::shared_ptr<TaskQueue>& task_queue() const { return task_queue_; }
  [[nodiscard]] size_t load() const { return load_.load(std::memory_order_relaxed); }
  // False while the loop may be waiting for the disk. Otherwise adopt() or give_room_back() must follow.
  bool make_room();
  void give_room_back();
  void adopt(std::shared_ptr<Connection> connection);

  // The rest are for the loop's own thread, or for before it starts.
  Context& context() { return context_; }
  Counters& counters() { return counters_; }
  Poller& poller() { return *poller_; }
  CommitQueue& commits() { return commits_; }
  [[nodiscard]] Instant now() const { return now_; }
  // Shared by the connections, which keep only what they could not handle at once.
  std::span<char> read_buffer() { return {read_buffer_.get(), kReadBufferBytes}; }
  // Serves the connection in this turn or the next, whether or not its socket is ready.
  void schedule(std::shared_ptr<Connection> connection) { scheduled_.push_back(std::move(connection)); }
  // Brings the next look at every connection's deadlines forward.
  void check_soon();
  void spread(const PrimaryChange& change);
  // When this loop learned that the member had last stepped down.
  Instant demoted_at();
  void forget(Connection& connection);

 private:
  static constexpr size_t kReadBufferBytes = 64 * kKiB;

  void run();
  void submit_commits();
  void serve_scheduled();
  void check_connections();
  [[nodiscard]] std::chrono::milliseconds time_to_next_check() const;

  Context& context_;
  Counters& counters_;
  const bool may_wait_;
  std::shared_ptr<Poller> poller_ = std::make_shared<Poller>();
  std::shared_ptr<TaskQueue> task_queue_ = std::make_shared<TaskQueue>(poller_);
  CommitQueue commits_;
  std::unique_ptr<char[]> read_buffer_ = std::make_unique_for_overwrite<char[]>(kReadBufferBytes);
  std::unordered_map<Connection*, std::shared_ptr<Connection>> connections_;
  std::vector<std::shared_ptr<Connection>> scheduled_;
  std::vector<std::shared_ptr<Connection>> serving_;
  std::vector<Connection*> closed_;  // in this turn, whose events may still name them
  std::atomic<size_t> load_ = 0;
  std::atomic<bool> waiting_ = false;
  Instant now_;
  Instant next_check_;
  uint64_t demotions_ = 0;
  Instant demoted_at_ = Instant::min();
  std::thread thread_;
};

}  // namespace tidemark::server
