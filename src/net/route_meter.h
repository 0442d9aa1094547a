// A connection's round trip without its own queue, on a route that may grow longer while it lasts. The
// kernel's least round trip remembers the old route for five minutes.
#pragma once

#include <optional>

#include "net/tcp_socket.h"

namespace tidemark {

class RouteMeter {
 public:
  // Only while the connection is the one of its link, or the others' queue would pass for the route.
  void add(const TcpReading& reading, Instant now);
  [[nodiscard]] Duration least_round_trip(const TcpReading& reading) const;

 private:
  // Readings whose round trips are all about the same.
  struct Stretch {
    Duration shortest{};
    Duration longest{};
    size_t fewest_packets = 0;  // in flight
    size_t most_packets = 0;
    std::optional<Instant> load_varied_at;
  };

  Stretch stretch_;
  Duration route_{};
};

}  // namespace tidemark
