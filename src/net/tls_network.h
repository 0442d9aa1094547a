// Fleet links over TCP and TLS 1.3.
#pragma once

#include <memory>

#include "fleet/network.h"
#include "net/proxy.h"

namespace tidemark {

struct TlsOptions {
  unsigned threads = 1;  // for sockets and encryption; a link stays on one of them
  // For connecting. Also the least for a tunnel and a handshake, which get more where they need it.
  Duration handshake_timeout = std::chrono::seconds(10);
  // These two are held to a quarter and an eighth of the open-file limit.
  size_t max_accepted_links = 2048;
  // Beyond this many unfinished handshakes, a newcomer takes the place of the oldest.
  size_t max_handshakes = 1024;
  // What one key may encrypt. AES-GCM keeps its margin for 2^24.5 records (RFC 8446, 5.5), of 27 bytes or
  // more.
  uint64_t key_bytes = uint64_t{256} << 20;
  Duration key_life = std::chrono::hours(1);
  // Where the host does not allow it, its default is used. With any but BBR, a lossy link gets a Spreader.
  std::string congestion_control = "bbr";
  Duration quiet_period = std::chrono::seconds(30);  // after which it has one connection again
  Proxy proxy;                                       // for every dialled link
};

std::unique_ptr<Network> make_tls_network(const Token& token, const TlsOptions& options = {});

}  // namespace tidemark
