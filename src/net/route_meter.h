// Tells a full link from one whose route has grown longer, or that jitters. The kernel's least round trip
// remembers an old route for five minutes, and its usual one includes the connection's own queue. So when
// that one is up and packets are lost, the connection lets its queue drain, and times a few packets that
// leave together.
#pragma once

#include <optional>

#include "net/tcp_socket.h"

namespace tidemark {

class RouteMeter {
 public:
  // Call it before each write, and every kPoll while holding(). Returns the route's round trip, if it has
  // just been timed and the link has room for many times those packets. Below `of_interest`, nothing is
  // timed.
  std::optional<Duration> take(const TcpReading& reading, Instant now, Duration of_interest);
  // Whether nothing may be written now.
  [[nodiscard]] bool holding() const { return phase_ == Phase::kDraining || phase_ == Phase::kTiming; }
  void wrote(size_t bytes);
  void cancel() { phase_ = Phase::kWatching; }

  static constexpr Duration kPoll = std::chrono::milliseconds(2);

 private:
  enum class Phase : uint8_t { kWatching, kDraining, kDrained, kTiming };

  void watch(const TcpReading& reading, Instant now, Duration of_interest);
  std::optional<Duration> time(const TcpReading& reading, Instant now);

  Phase phase_ = Phase::kWatching;
  Duration route_{};  // if the kernel's least is too low
  TcpReading last_;
  Instant drained_at_;
  Instant next_try_;
  Duration pause_ = std::chrono::milliseconds(250);
  uint64_t timed_bytes_ = 0;
  std::optional<Duration> first_answer_;
};

}  // namespace tidemark
