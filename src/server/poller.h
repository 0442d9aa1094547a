// Level-triggered readiness for one thread. Only wake() may be called from another.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>

namespace tidemark::server {

struct Interest {
  bool read = false;
  bool write = false;
  bool end = false;  // of the peer's sending, though its bytes are still unread
  bool operator==(const Interest&) const = default;
};

class Watcher {
 public:
  virtual ~Watcher() = default;
  // `broken` is reported whatever the interest, once the socket can carry nothing more.
  virtual void on_ready(Interest ready, bool broken) = 0;
};

class Poller {
 public:
  Poller();
  ~Poller();

  // The watcher must outlive any dispatch() during which it is removed.
  void add(int fd, Watcher& watcher, Interest interest);
  void change(int fd, Watcher& watcher, Interest interest);
  void remove(int fd);

  // Returns once something is ready, wake() is called, or the time is up.
  void wait(std::chrono::milliseconds timeout);
  // Calls the watchers that wait() found ready.
  void dispatch();
  void wake();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tidemark::server
