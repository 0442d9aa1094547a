// Answers what a source asks of its follower: pages and deltas that mend a primary, and prints of values.
#pragma once

#include "fleet/uplink/call.h"
#include "fleet/uplink/mend_answer.h"
#include "fleet/uplink/print_answer.h"

namespace tidemark {

class FeedReceiver;

class SourceRequests {
 public:
  SourceRequests(const FleetContext& context, const CallPtr& call, FeedReceiver& receiver,
                 const Ration& ration)
      : context_(context), call_(call), receiver_(receiver), ration_(ration) {}

  void take(RepairRequest& request);
  void take(MendRequest& request);
  void take(PrintRequest& request);
  [[nodiscard]] bool is_printing() const { return print_answer_ && print_answer_->is_recent(); }
  void stop_printing() { print_answer_.reset(); }
  // It must come before the end of the call.
  void end_link();

 private:
  const FleetContext& context_;
  const CallPtr& call_;
  FeedReceiver& receiver_;
  const Ration& ration_;

  bool answering_repair_ = false;
  MendAnswer mend_answer_{context_};
  PrintTries print_tries_;
  std::shared_ptr<PrintAnswer> print_answer_;
};

}  // namespace tidemark
