#include "fleet/uplink/source_requests.h"

#include "fleet/source/repair.h"
#include "fleet/uplink/feed_receiver.h"

namespace tidemark {

void SourceRequests::take(RepairRequest& request) {
  if (!call_->link->peer().is_primary || std::exchange(answering_repair_, true)) return;
  answer_repair(context_, std::move(request), [this](RepairReply reply) {
    if (reply.chunk.empty()) answering_repair_ = false;
    if (call_) call_->link->send(encode_frame(std::move(reply)));
  });
}

void SourceRequests::take(MendRequest& request) {
  if (call_->link->peer().is_primary) mend_answer_.take(std::move(request), *call_->link);
}

void SourceRequests::take(PrintRequest& request) {
  if (!print_tries_.admit(request)) {
    print_answer_.reset();
    return call_->link->send(encode_frame(Prints{.serial = request.serial, .last = true}));
  }
  print_answer_ = std::make_shared<PrintAnswer>(context_, *call_->link, ration_, std::move(request));
  receiver_.when_applied([weak = std::weak_ptr(print_answer_)] {
    if (const auto answer = weak.lock()) answer->start();
  });
}

void SourceRequests::end_link() {
  mend_answer_.reset();
  stop_printing();
}

}  // namespace tidemark
