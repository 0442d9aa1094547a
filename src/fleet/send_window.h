// Keeps what is under way to a peer so short that a message which is sent next does not wait long behind it,
// whatever socket buffers and proxies would take. The sender puts marks between its messages, and the peer
// returns each. journal/forwarding.md has the measurements.
#pragma once

#include <deque>
#include <optional>

#include "io/environment.h"

namespace tidemark {

class SendWindow {
 public:
  // While little is sent, a mark goes once a second at most, and only behind `least_marked` bytes.
  // The time that the TLS handshake took gives the first idea of the link.
  SendWindow(uint64_t least_marked, Duration handshake);

  [[nodiscard]] bool is_open() const { return sent_ - confirmed_.sent.bytes < window_; }
  // A longer message should go in parts.
  [[nodiscard]] size_t part_bytes() const;
  [[nodiscard]] bool is_thin() const;
  // When the oldest mark that has not come back was sent.
  [[nodiscard]] std::optional<Instant> unanswered_since() const;

  void count(size_t bytes) { sent_ += bytes; }
  // The mark to send now, if one is due. Ask after each count() and confirm().
  std::optional<uint64_t> take_mark(Instant now);
  // A mark has come back. Any other number is ignored.
  void confirm(uint64_t mark, Instant now);

 private:
  struct Count {
    uint64_t bytes = 0;
    Instant time;
  };
  struct Confirmed {
    Count sent;
    Instant returned;
    double best_rate = 0;  // in bytes a second, of any mark so far
  };
  struct Mark {
    Count sent;
    Confirmed before;  // the last by then
  };

  const uint64_t least_marked_;
  double bytes_per_second_;  // that last changed the window
  uint64_t window_;
  uint64_t sent_ = 0;
  Confirmed confirmed_;
  std::optional<Count> marked_;
  std::deque<Mark> marks_;
  Duration round_trip_ = Duration::max();  // without a queue
};

}  // namespace tidemark
