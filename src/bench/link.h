// A slow link, with a rate, a delay, a bounded queue, losses and outages. It starts up and unshaped.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "bench/link_shape.h"

namespace tidemark::bench {

enum class LinkState : uint8_t {
  kUp,
  kCut,     // connections are reset
  kSilent,  // connections stay open, and carry nothing
};

class Link {
 public:
  virtual ~Link() = default;

  // Where to connect. Without a target it is an HTTP proxy: each connection names its own with CONNECT.
  [[nodiscard]] virtual std::string address() const = 0;
  virtual void set_shape(LinkShape shape) = 0;
  virtual void set_state(LinkState state) = 0;
  // TCP payload delivered so far, toward the side that connects and away from it.
  [[nodiscard]] virtual uint64_t bytes_down() const = 0;
  [[nodiscard]] virtual uint64_t bytes_up() const = 0;
  [[nodiscard]] uint64_t bytes() const { return bytes_down() + bytes_up(); }
  // What a carrier would bill, with headers and lost packets. Only a link that carries packets knows those.
  [[nodiscard]] virtual uint64_t packet_bytes() const { return bytes(); }
};

// A TCP relay, which needs no privileges but flatters: no congestion control meets its losses. A lost packet
// holds up its stream for a round trip, and a silenced connection never recovers.
// With `via`, it reaches each target's port at that host instead. With `device`, it calls through that one.
std::unique_ptr<Link> make_stream_link(const std::string& listen, const std::string& target,
                                       const std::string& via = {}, const std::string& device = {});

// Carries IP packets, so the kernel's own TCP meets the delay and the losses. Only in a private network, and
// only to ports that listen on every address.
std::unique_ptr<Link> make_packet_link(const std::string& target);

// The same as a proxy to other machines. Its packets leave from `network`.2, so the system must forward and
// masquerade them.
std::unique_ptr<Link> make_routed_link(const std::string& listen, const std::string& network, unsigned mtu);

}  // namespace tidemark::bench
