// What a Spreader knows of one of its connections.
#pragma once

#include <deque>

#include "net/link_window.h"
#include "net/tcp_socket.h"

namespace tidemark {

class SendMeter {
 public:
  explicit SendMeter(int socket) : socket_(socket), reading_(read_tcp(socket)) {}

  // Asks the kernel, and adds what has happened since the last call to `progress`.
  void read(Instant now, LinkWindow::Progress& progress);
  // Call it after read(), for bytes that are about to be written. Returns how many packets they make.
  size_t wrote(size_t bytes);

  [[nodiscard]] const TcpReading& reading() const { return reading_; }
  // Whether read() could tell anything new.
  [[nodiscard]] bool busy() const { return !reading_.drained; }
  [[nodiscard]] size_t packets_in_flight() const { return reading_.packets_in_flight; }
  // How many would leave at once.
  [[nodiscard]] size_t room() const { return reading_.bytes_unsent > 0 ? 0 : reading_.packets_allowed; }

 private:
  int socket_;
  TcpReading reading_;
  uint64_t delivered_ = reading_.bytes_acknowledged;
  Instant read_at_;
  std::deque<std::pair<uint64_t, Instant>> writes_;  // unacknowledged: the bytes before each, and its time
};

}  // namespace tidemark
