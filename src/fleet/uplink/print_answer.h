// A follower's answer to a ValueQuery: the prints of its large values, made as fast as the link and the rate
// allow.
#pragma once

#include "fleet/context.h"
#include "fleet/frames.h"
#include "fleet/uplink/ration.h"
#include "transfer/changed_values.h"

namespace tidemark {

// An answer cannot be resumed, and a body can. So a follower whose link keeps dropping soon stops answering
// for its version, and is sent the values whole.
class PrintTries {
 public:
  bool admit(Point base) {
    constexpr unsigned kMostTries = 3;
    tries_ = std::exchange(base_, base) == base ? tries_ + 1 : 1;
    return tries_ <= kMostTries;
  }

 private:
  Point base_;
  unsigned tries_ = 0;
};

class PrintAnswer : public std::enable_shared_from_this<PrintAnswer> {
 public:
  // Dropping it ends the answer, and must come before the link's end.
  PrintAnswer(const FleetContext& context, Link& link, const Ration& ration, PrintRequest request)
      : context_(context), link_(link), ration_(ration), request_(std::move(request)) {}

  // Call it once all that came before the request has been applied.
  void start();

 private:
  void send(Message frame);
  void send_more();

  const FleetContext& context_;
  Link& link_;
  const Ration& ration_;
  Instant next_send_;  // under its rate
  PrintRequest request_;
  std::shared_ptr<ValuePrinter> printer_;
};

}  // namespace tidemark
