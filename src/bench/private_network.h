// A network namespace of the benchmark's own, in which it may make links that carry packets.
#pragma once

#include <optional>
#include <string>

#include "bench/cleanup.h"
#include "io/descriptor.h"

namespace tidemark::bench {

// For this process and its children. Call it before any thread starts. Returns why not, if the system
// refuses. TCP there backs off at each loss by default, as on most hosts.
std::optional<std::string> enter_private_network();

std::string default_congestion_control();

// Has this machine forward and masquerade the packets of links in 10.200/16, until the cleanup runs. Needs
// root and nft.
void route_links(Cleanup& cleanup, const std::filesystem::path& log);

// A TUN device whose own address is `prefix`.1, and which is handed the packets for `prefix`.2.
struct Tunnel {
  Descriptor packets;
  std::string name;
};
Tunnel open_tunnel(const std::string& prefix, unsigned mtu);

}  // namespace tidemark::bench
