// Answers on the HTTP address while the node opens its files, which takes long after a crash. /healthz gets
// 200, so that a supervisor lets the start finish. Every other request gets LOADING.
#pragma once

#include <list>
#include <mutex>
#include <thread>

#include "server/listener.h"
#include "server/server.h"
#include "server/socket_stream.h"

namespace tidemark::server {

class StartingServer {
 public:
  // Throws as Server does.
  explicit StartingServer(const ServerOptions& options);
  StartingServer(const StartingServer&) = delete;
  ~StartingServer();

  // Takes no more connections, and finishes those that it has. The socket stays open, so no probe is refused.
  std::unique_ptr<Listener> release_listener();

 private:
  class Caller;

  void accept(Descriptor socket);
  void run(const std::stop_token& stop);

  TlsContext tls_;
  Poller poller_;
  std::mutex mutex_;
  std::unique_ptr<Listener> listener_;  // under mutex_
  std::list<Caller> callers_;           // the oldest first
  std::jthread thread_;
};

}  // namespace tidemark::server
