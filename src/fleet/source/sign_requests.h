// Sends upward the requests for signatures of this node and of the relays below it. A late relay reaches only
// the signings at which its bodies end, so each of its requests names every slice that was asked for lately.
#pragma once

#include <map>

#include "fleet/context.h"
#include "fleet/frames.h"

namespace tidemark {

// The least time between two signings of that many slices for one relay.
Duration signing_interval(const FleetTuning& tuning, size_t slices);

class SignRequests {
 public:
  SignRequests(const FleetContext& context, std::function<void(const SignRequest&)> send)
      : context_(context), send_(std::move(send)) {}

  void take(const SignRequest& request);
  // Call it at every tick.
  void review(bool late);

 private:
  void send_all();

  const FleetContext& context_;
  const std::function<void(const SignRequest&)> send_;
  std::map<SliceId, Instant> last_asked_;
  bool late_ = false;
  bool waiting_ = false;  // a request has not been sent
  Instant next_;
};

}  // namespace tidemark
