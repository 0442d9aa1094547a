// Sums up a link's connections for its Mailbox. Thread-safe.
#pragma once

#include "net/mailbox.h"
#include "net/tcp_socket.h"

namespace tidemark {

class LinkMeter {
 public:
  explicit LinkMeter(std::shared_ptr<Mailbox> mailbox) : mailbox_(std::move(mailbox)) {}

  void add(WireBytes bytes);
  // Two readings of one connection.
  void add(const TcpReading& before, const TcpReading& now, const std::string& congestion_control);
  void set_connections(size_t count);
  // Bytes that arrive behind a gap are no sign of life, so they are not shown meanwhile.
  void set_stalled(bool stalled);

 private:
  const std::shared_ptr<Mailbox> mailbox_;
  std::mutex mutex_;  // guards all below
  WireBytes bytes_;
  bool stalled_ = false;
  size_t connections_ = 1;
  Instant period_start_ = std::chrono::steady_clock::now();
  uint64_t sent_before_period_ = 0;
  double packets_ = 0;  // these two fade
  double packets_resent_ = 0;
};

}  // namespace tidemark
