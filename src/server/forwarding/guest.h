// On the primary: a follower's client. It is served as any other, with the rights that both its user and the
// follower's token have.
#pragma once

#include <atomic>
#include <map>

#include "fleet/tunnel/channel.h"
#include "io/environment.h"
#include "server/forwarding/messages.h"
#include "server/stream.h"

namespace tidemark::server {

// Delays the requests of one token's followers to their rate. Thread-safe.
class TokenRate {
 public:
  explicit TokenRate(size_t requests_per_second)
      : per_request_(1e9 / static_cast<double>(requests_per_second)) {}

  [[nodiscard]] bool allows(Instant now) const;
  void charge(double requests, Instant now);

  // What counts as one more request.
  static constexpr double kBytes = 2048;
  static constexpr double kOperations = 10;

 private:
  const std::chrono::duration<double, std::nano> per_request_;
  std::atomic<Instant> paid_until_;
};

struct Guest {
  Greeting greeting;  // with the user's rights narrowed
  std::shared_ptr<TokenRate> rate;
  StreamPtr stream;
};

// For one thread.
class GuestBook {
 public:
  explicit GuestBook(size_t requests_per_second) : requests_per_second_(requests_per_second) {}
  // Throws Error for a bad greeting.
  Guest admit(ChannelCall call);

 private:
  const size_t requests_per_second_;
  std::map<std::string, std::shared_ptr<TokenRate>> rates_;  // by token
};

}  // namespace tidemark::server
