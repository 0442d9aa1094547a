#include "fleet/uplink/print_answer.h"

#include "fleet/source/encoding.h"

namespace tidemark {

void PrintAnswer::start() {
  const SealedPtr newest = context_.replica.newest();
  if (!newest || newest->position.point() != request_.base)
    return link_.send(encode_frame(Prints{.serial = request_.serial, .last = true}));
  printer_ = std::make_shared<ValuePrinter>(TargetTree::of(newest->snapshot), std::move(request_.ranges),
                                            request_.most_bytes, request_.least_grain);
  send_more();
}

void PrintAnswer::send_more() {
  // Reports and pings wait behind whatever is queued.
  const size_t bytes = context_.tuning.piece_bytes / 4;
  if (link_.unsent_bytes() > 4 * bytes) {
    return context_.loop.post_after(context_.tuning.tick / 10, [weak = weak_from_this()] {
      if (const auto self = weak.lock()) self->send_more();
    });
  }
  context_.offload(
      context_.workers,
      [&replica = context_.replica, printer = printer_, bytes] {
        return noting_damage(replica, [&] { return printer->next(bytes); });
      },
      [weak = weak_from_this()](std::expected<std::string, Error> prints) {
        const auto self = weak.lock();
        if (!self) return;
        const bool last = !prints || self->printer_->done();
        self->link_.send(encode_frame(Prints{self->request_.serial, std::move(prints).value_or(""), last}));
        last ? self->printer_.reset() : self->send_more();
      });
}

}  // namespace tidemark
