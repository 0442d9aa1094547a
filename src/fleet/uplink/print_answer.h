// A follower's answer to a ValueQuery: the prints of its large values, made as fast as the link takes them.
#pragma once

#include "fleet/context.h"
#include "fleet/frames.h"
#include "transfer/changed_values.h"

namespace tidemark {

class PrintAnswer : public std::enable_shared_from_this<PrintAnswer> {
 public:
  // Dropping it ends the answer, and must come before the link's end.
  PrintAnswer(const FleetContext& context, Link& link, PrintRequest request)
      : context_(context), link_(link), request_(std::move(request)) {}

  // Call it once all that came before the request has been applied.
  void start();

 private:
  void send_more();

  const FleetContext& context_;
  Link& link_;
  PrintRequest request_;
  std::shared_ptr<ValuePrinter> printer_;
};

}  // namespace tidemark
