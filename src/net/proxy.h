// Tunnels through an HTTP proxy. No message repeats the proxy's address or its own words, since either may
// hold a password.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "io/address.h"

namespace tidemark {

struct Proxy {
  // Throws kInvalid.
  void check() const;
  [[nodiscard]] std::string tunnel_request(const Address& target) const;

  std::string address;  // host:port, or empty for no proxy
  std::string user;     // empty if it asks for none
  std::string password;
};

// Nothing if a proxy's reply to that request opens a tunnel. No byte may follow its head.
std::optional<Error> tunnel_refusal(Bytes reply, size_t head_bytes);

}  // namespace tidemark
