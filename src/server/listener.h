// A listening TCP socket, watched by one event loop.
#pragma once

#include <functional>
#include <string>

#include "io/descriptor.h"
#include "server/poller.h"

namespace tidemark::server {

class Listener : public Watcher {
 public:
  // Binds host:port. Refuses an address beyond loopback unless `has_password`.
  Listener(const std::string& address, bool has_password, std::function<void(Descriptor)> accepted);

  [[nodiscard]] int fd() const { return socket_.get(); }
  [[nodiscard]] const std::string& address() const { return address_; }
  void on_accept(std::function<void(Descriptor)> accepted) { accepted_ = std::move(accepted); }
  void on_ready(Interest ready, bool broken) override;

 private:
  Descriptor socket_;
  // Given up for a moment when the process has no descriptor left, to take a connection off the queue.
  Descriptor spare_;
  std::string address_;
  std::function<void(Descriptor)> accepted_;
};

std::string peer_address(int socket);

// The host of host:port or of a bare host, without the brackets of an IPv6 address.
std::string_view host_of(std::string_view address);

}  // namespace tidemark::server
