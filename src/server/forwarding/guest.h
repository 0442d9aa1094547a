// On the primary: a follower's client. It is served as any other, with the rights that both its user and the
// follower's token have.
#pragma once

#include <map>

#include "fleet/tunnel/channel.h"
#include "server/forwarding/messages.h"
#include "server/forwarding/token_share.h"
#include "server/stream.h"

namespace tidemark::server {

struct Guest {
  Greeting greeting;    // with the user's rights narrowed
  TokenSharePtr share;  // counts as one of its connections while any copy exists
  StreamPtr stream;
};

// For one thread.
class GuestBook {
 public:
  explicit GuestBook(size_t requests_per_second) : requests_per_second_(requests_per_second) {}
  // The pools must have stopped.
  ~GuestBook();

  [[nodiscard]] size_t connections_of(const std::string& token) const;
  // Throws Error for a bad greeting.
  Guest admit(ChannelCall call);

 private:
  const size_t requests_per_second_;
  std::map<std::string, TokenSharePtr> shares_;  // by token
};

}  // namespace tidemark::server
