// Tells when BBR holds a connection far below its link's speed. On a link that carries only steps, its
// samples of the speed are those of the steps, or of a moment after a loss or a probe. It then paces below
// the steps, and regains only a quarter every eight round trips. A fresh start doubles in each. See
// journal/the-convoy.md.
#pragma once

#include <optional>

#include "net/tcp_socket.h"

namespace tidemark {

class BbrWatch {
 public:
  // Call it before each write. True at most once for each time that data waits.
  bool needs_restart(const TcpReading& reading, Instant now);

 private:
  std::optional<Instant> waiting_since_;
  bool restarted_ = false;  // since then
  Instant next_restart_;
};

}  // namespace tidemark
