// A follower's answer to a ValueQuery: the prints of its large values or rows, or its unchanged ranges, made
// as fast as the link and the rate allow.
#pragma once

#include "fleet/context.h"
#include "fleet/frames.h"
#include "fleet/uplink/ration.h"
#include "transfer/changed_values.h"
#include "transfer/row_prints.h"
#include "transfer/unchanged_ranges.h"

namespace tidemark {

// An answer cannot be resumed, and a body can. So a follower whose link keeps dropping soon stops answering
// for its version, and is sent the values whole.
class PrintTries {
 public:
  // Requests with one serial count as one.
  bool admit(const PrintRequest& request) {
    constexpr unsigned kMostTries = 3;
    if (std::exchange(base_, request.base) != request.base) tries_ = 0;
    if (std::exchange(serial_, request.serial) != request.serial) ++tries_;
    return tries_ <= kMostTries;
  }

 private:
  Point base_;
  uint64_t serial_ = 0;
  unsigned tries_ = 0;
};

class PrintAnswer : public std::enable_shared_from_this<PrintAnswer> {
 public:
  // Dropping it ends the answer, and must come before the link's end.
  PrintAnswer(const FleetContext& context, Link& link, const Ration& ration, PrintRequest request)
      : context_(context), link_(link), ration_(ration), request_(std::move(request)) {}

  // Call it once all that came before the request has been applied.
  void start();
  // It is under way, or the source may still be working on it.
  [[nodiscard]] bool is_recent() const {
    return printer_ || context_.now() < last_sent_ + context_.tuning.absent_after / 2;
  }

 private:
  using Printer = std::variant<ValuePrinter, RowPrinter, UnchangedPrinter>;

  void send(Message frame);
  void send_more();

  const FleetContext& context_;
  Link& link_;
  const Ration& ration_;
  Instant last_sent_ = Instant::min();
  Instant next_send_;  // under its rate
  PrintRequest request_;
  std::shared_ptr<Printer> printer_;
};

}  // namespace tidemark
