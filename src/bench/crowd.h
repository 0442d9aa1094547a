// Many clients that each wait for a reply before sending their next request.
#pragma once

#include <functional>
#include <memory>

#include "bench/endpoint.h"
#include "bench/histogram.h"
#include "resp/reply_parser.h"

namespace tidemark::bench {

// What one client says, and does with the replies.
class Conversation {
 public:
  virtual ~Conversation() = default;
  // Valid until the reply has been heard.
  virtual Bytes next_request() = 0;
  // How many that request gets. It hears the last.
  [[nodiscard]] virtual size_t replies() const { return 1; }
  virtual void hear(const resp::Reply& reply) = 0;
};

struct CrowdPlan {
  unsigned clients = 1;
  unsigned threads = 1;
  double warm_up_seconds = 0;
  double seconds = 0;
};

// Returns the latency of every request answered after the warm-up. `make` is given the thread that will run
// the client. An error reply fails the run.
Histogram run_crowd(const Endpoint& node, const CrowdPlan& plan,
                    const std::function<std::unique_ptr<Conversation>(unsigned thread)>& make);

}  // namespace tidemark::bench
