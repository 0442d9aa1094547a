// Two nodes on the real network or the simulated one. Their events run on the test's own thread.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "net/tls_network.h"
#include "simnet/sim_network.h"
#include "support/sim_environment.h"

namespace tidemark {

class HandCrankedExecutor final : public Executor {
 public:
  void post(Task task) override {
    const std::scoped_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    posted_.notify_one();
  }
  void post_after(Duration /*delay*/, Task /*task*/) override { TIDEMARK_CHECK(false); }
  void stop() override {}

  bool run_until(const std::function<bool()>& done, Duration limit) {
    const Instant end = std::chrono::steady_clock::now() + limit;
    while (!done()) {
      if (std::chrono::steady_clock::now() > end) return false;
      std::unique_lock lock(mutex_);
      if (!posted_.wait_for(lock, std::chrono::milliseconds(5), [&] { return !tasks_.empty(); })) continue;
      Task task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
    }
    return true;
  }

 private:
  std::mutex mutex_;
  std::condition_variable posted_;
  std::deque<Task> tasks_;
};

// A link, and the events that it has had.
struct Watched {
  explicit Watched(std::unique_ptr<Link> from) : link(std::move(from)) {
    link->start({[this] { opened = true; }, [this](const Message& message) { received.push_back(*message); },
                 [this] { ++drained; }, [this](const Error& error) { closed = error; }});
  }
  void send(std::string bytes) const { link->send(std::make_shared<const std::string>(std::move(bytes))); }

  std::unique_ptr<Link> link;
  bool opened = false;
  std::vector<std::string> received;
  int drained = 0;
  std::optional<Error> closed;
};

class NetworkRig {
 public:
  explicit NetworkRig(bool real, const TlsOptions& options = {})
      : real_(real),
        server(attach("127.0.0.1", key.own_token(), options)),
        client(attach("ship", key.issue("aurora", world.random))) {}

  std::unique_ptr<Network> attach(const std::string& host, const Token& token,
                                  const TlsOptions& options = {}) {
    return real_ ? make_tls_network(token, options) : simulated.attach(host, token);
  }
  Executor& executor() { return real_ ? real_executor_ : *sim_executor_; }
  bool run_until(const std::function<bool()>& done, Duration limit = std::chrono::seconds(30)) {
    return real_ ? real_executor_.run_until(done, limit) : world.scheduler.run_until(done, limit);
  }
  // The dialled end and the accepted one.
  std::pair<Watched&, Watched&> connect() {
    const size_t before = accepted.size();
    Watched& near = dialled.emplace_back(client->dial(listener->address(), executor()));
    TIDEMARK_CHECK(run_until([&] { return near.opened && accepted.size() > before; }));
    return {near, accepted.back()};
  }

  SimEnvironment world;
  SimNetwork simulated{world.scheduler, 1};
  PrimaryKey key = PrimaryKey::generate(world.random);

 private:
  bool real_;
  HandCrankedExecutor real_executor_;
  std::unique_ptr<Executor> sim_executor_ = world.scheduler.make_executor("links", 1);

 public:
  std::unique_ptr<Network> server;
  std::unique_ptr<Network> client;
  std::deque<Watched> accepted;
  std::deque<Watched> dialled;
  std::unique_ptr<Listener> listener =
      server->listen("127.0.0.1:0", executor(),
                     [this](std::unique_ptr<Link> link) { accepted.emplace_back(std::move(link)); });
};

}  // namespace tidemark
