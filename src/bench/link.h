// A slow link that needs no privileges: a TCP relay with a rate, a delay, a bounded queue and outages.
// It counts and paces TCP payload, without packet headers. Connecting costs a round trip. A lost packet
// holds up its stream for a round trip; slow start and congestion control are not modelled.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

namespace tidemark::bench {

struct LinkShape {
  double mbit_per_second = 0;  // each way, shared by all connections; 0 for no limit
  double round_trip_ms = 0;
  double loss_percent = 0;
  double drop_every_seconds = 0;  // all connections are reset this often; 0 for never
};

// "fast", "ship", "geostationary", or "MBIT/MS" such as "20/250". Throws kInvalid for anything else.
LinkShape parse_link_shape(const std::string& text);

enum class LinkState : uint8_t {
  kUp,
  kCut,     // connections are reset
  kSilent,  // connections, and those made meanwhile, stay open and never carry anything again
};

class Link {
 public:
  // Relays connections from `listen` to `target`. With no target it is an HTTP proxy: each connection
  // names its own with CONNECT. It starts up and unshaped.
  Link(const std::string& listen, const std::string& target);
  ~Link();

  [[nodiscard]] std::string address() const;
  void set_shape(LinkShape shape);
  void set_state(LinkState state);
  // Delivered so far, toward the side that connects and away from it.
  [[nodiscard]] uint64_t bytes_down() const;
  [[nodiscard]] uint64_t bytes_up() const;
  [[nodiscard]] uint64_t bytes() const { return bytes_down() + bytes_up(); }

 private:
  class Relay;
  std::shared_ptr<Relay> relay_;
};

}  // namespace tidemark::bench
