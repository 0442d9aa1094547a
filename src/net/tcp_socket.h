// What Linux lets a program choose and know of one TCP socket.
#pragma once

#include <atomic>
#include <string>

#include "fleet/network.h"
#include "io/environment.h"

namespace tidemark {

// As by satellite.
constexpr Duration kLongRoundTrip = std::chrono::milliseconds(400);

struct TcpReading {
  uint32_t packets = 0;  // of data, sent so far
  uint32_t packets_resent = 0;
  uint32_t packets_delivered = 0;  // also those behind a gap
  Duration round_trip{};
  Duration least_round_trip{};
  size_t packet_bytes = 0;
  size_t packets_in_flight = 0;
  size_t packets_allowed = 0;  // by congestion control, to be sent right now
  uint64_t bytes_sent = 0;     // each counted once
  uint64_t bytes_unsent = 0;
  uint64_t bytes_acknowledged = 0;
  size_t packets_behind_a_gap = 0;  // that have arrived
  bool drained = false;             // all that was written has been acknowledged
};

// These do nothing to a socket that has been closed.
TcpReading read_tcp(int socket);
// Returns the one in effect, which stays the host's default if this user may not have the one asked for.
std::string choose_congestion_control(int socket, const std::string& name);
// The kernel sizes its window to the link by itself. Setting SO_SNDBUF would turn that off, so this limits
// only what it holds beyond the window.
void limit_unsent_bytes(int socket, int bytes);
// Of payload, what is sent again included.
void limit_rate(int socket, std::optional<double> bytes_per_second);

// While it is on, a packet that is not full waits for more, for up to 200 ms.
void cork(int socket, bool on);

// Sums the packets of many sockets. Thread-safe.
class PacketCounter {
 public:
  // Of one socket.
  struct Counted : PacketBytes {
    uint64_t payload_received;
  };

  // Adds what the socket has carried beyond `counted`, and brings that up to date.
  void count(int socket, Counted& counted);
  // The same for one that is about to be closed, with the packets that this takes.
  void count_last(int socket, Counted counted = {});
  [[nodiscard]] PacketBytes sum() const { return {sent_, received_}; }

 private:
  std::atomic<uint64_t> sent_ = 0;
  std::atomic<uint64_t> received_ = 0;
};

// The same choice, tried on a spare socket.
std::string congestion_control_for(const std::string& name);

}  // namespace tidemark
