// TLS without a socket: the caller carries its bytes. Both ends prove a token of the same database.
#pragma once

#include <optional>
#include <string>

#include "history/credentials.h"

namespace tidemark {

class SecureSession {
 public:
  virtual ~SecureSession() = default;

  // Takes bytes from the peer, and appends what they decrypt to. Throws Error if any were changed, repeated
  // or left out, or the peer's token is refused.
  virtual void receive(Bytes encrypted, std::string& plain) = 0;
  // Returns the next bytes for the peer. `plain` must be empty until there is a peer().
  virtual std::string send(Bytes plain) = 0;
  // Set once the handshake is over.
  [[nodiscard]] virtual const std::optional<Identity>& peer() const = 0;
};

}  // namespace tidemark
