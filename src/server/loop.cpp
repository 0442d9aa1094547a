#include "server/loop.h"

#include <pthread.h>

#include <algorithm>
#include <csignal>

#include "server/connection.h"

namespace tidemark::server {

using std::chrono::milliseconds;

Loop::Loop(Context& context, Counters& counters, bool may_wait)
    : context_(context), counters_(counters), may_wait_(may_wait), commits_(context, counters, task_queue_) {}

Loop::~Loop() {
  stop();
  std::vector<Task> dropped;
  task_queue_->collect(dropped);
}

void Loop::start() {
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "clients");
    // OpenSSL writes with write(2), which would raise it when a peer has gone.
    sigset_t blocked;
    sigemptyset(&blocked);
    sigaddset(&blocked, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &blocked, nullptr);
    run();
  });
}

void Loop::stop() {
  task_queue_->close();
  if (thread_.joinable()) thread_.join();
}

// Each side writes its own atomic before it reads the other's, so at least one of them backs off.
bool Loop::make_room() {
  ++load_;
  if (waiting_) {
    --load_;
    return false;
  }
  ++context_.open_connections;
  return true;
}

void Loop::give_room_back() {
  --load_;
  --context_.open_connections;
}

void Loop::submit_commits() {
  if (commits_.empty()) return;
  waiting_ = may_wait_ && connections_.size() == 1;
  commits_.submit(waiting_ && closed_.empty() && load_ == 1);
  waiting_ = false;
}

void Loop::adopt(std::shared_ptr<Connection> connection) {
  task_queue_->post([this, connection = std::move(connection)] {
    connections_.emplace(connection.get(), connection);
    counters_.add(Count::kConnections);
    connection->start();
  });
}

void Loop::forget(Connection& connection) {
  closed_.push_back(&connection);
  give_room_back();
}

Instant Loop::demoted_at() {
  const uint64_t demotions = context_.node.demotions();
  if (std::exchange(demotions_, demotions) != demotions) demoted_at_ = now_;
  return demoted_at_;
}

void Loop::spread(const PrimaryChange& change) {
  demoted_at();
  for (const auto& entry : connections_) entry.second->hear_of(change);
}

void Loop::check_soon() { next_check_ = std::min(next_check_, now_ + milliseconds(10)); }

void Loop::run() {
  std::vector<Task> tasks;
  while (true) {
    poller_->wait(scheduled_.empty() && task_queue_->try_sleep() ? time_to_next_check() : milliseconds(0));
    now_ = std::chrono::steady_clock::now();
    if (!task_queue_->collect(tasks)) return;
    for (Task& task : tasks) task();
    tasks.clear();
    poller_->dispatch();
    if (connections_.size() > 1) submit_commits();  // a lone connection's replies go before any wait
    if (now_ >= next_check_) check_connections();
    serve_scheduled();
    submit_commits();
    for (Connection* connection : closed_) connections_.erase(connection);
    closed_.clear();
  }
}

void Loop::serve_scheduled() {
  serving_.swap(scheduled_);
  for (const auto& connection : serving_) connection->serve_scheduled();
  serving_.clear();
}

void Loop::check_connections() {
  const ServerLimits& limits = context_.limits;
  const milliseconds shortest = limits.idle_timeout.count() == 0
                                    ? limits.stall_timeout
                                    : std::min(limits.stall_timeout, limits.idle_timeout);
  next_check_ = now_ + std::clamp(shortest / 4, milliseconds(10), milliseconds(1000));
  for (const auto& entry : connections_) entry.second->check();
}

milliseconds Loop::time_to_next_check() const {
  if (connections_.empty()) return std::chrono::hours(1);
  return std::max(std::chrono::ceil<milliseconds>(next_check_ - now_), milliseconds(0));
}

}  // namespace tidemark::server
