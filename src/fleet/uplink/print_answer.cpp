#include "fleet/uplink/print_answer.h"

#include "fleet/source/encoding.h"
#include "io/read_pace.h"

namespace tidemark {

void PrintAnswer::start() {
  const SealedPtr newest = context_.replica.newest();
  if (!newest || newest->position.point() != request_.base)
    return link_.send(encode_frame(Prints{.serial = request_.serial, .last = true}));
  const TargetTree tree = TargetTree::of(newest->snapshot);
  if (request_.least_grain == PrintRequest::kOfRows) {
    printer_ = std::make_shared<Printer>(std::in_place_type<RowPrinter>, tree, std::move(request_.ranges));
  } else if (request_.least_grain == PrintRequest::kOfUnchanged &&
             request_.ranges.size() == sizeof(Version)) {
    printer_ = std::make_shared<Printer>(std::in_place_type<UnchangedPrinter>, tree,
                                         load_fixed<Version>(request_.ranges.data()));
  } else {
    printer_ = std::make_shared<Printer>(std::in_place_type<ValuePrinter>, tree, std::move(request_.ranges),
                                         request_.most_bytes, request_.least_grain);
  }
  send_more();
}

void PrintAnswer::send(Message frame) {
  if (const uint64_t rate = ration_.max_bytes_per_second; rate != 0)
    next_send_ = context_.now() + from_millis(1000 * frame->size() / rate);
  last_sent_ = context_.now();
  link_.send(std::move(frame));
}

void PrintAnswer::send_more() {
  // Reports and pings wait behind whatever is queued.
  const uint64_t rate = ration_.max_bytes_per_second;
  const size_t bytes = std::min<uint64_t>(context_.tuning.piece_bytes / 4, rate == 0 ? UINT64_MAX : rate);
  if (link_.unsent_bytes() > context_.tuning.piece_bytes || (rate != 0 && context_.now() < next_send_)) {
    return context_.loop.post_after(context_.tuning.tick / 10, [weak = weak_from_this()] {
      if (const auto self = weak.lock()) self->send_more();
    });
  }
  context_.offload(
      context_.workers,
      [&replica = context_.replica, printer = printer_, bytes] {
        const PatientReads patient;
        return noting_damage(
            replica, [&] { return std::visit([&](auto& each) { return each.next(bytes); }, *printer); });
      },
      [weak = weak_from_this()](std::expected<std::string, Error> prints) {
        const auto self = weak.lock();
        if (!self) return;
        const bool last =
            !prints || std::visit([](const auto& each) { return each.done(); }, *self->printer_);
        self->send(encode_frame(Prints{self->request_.serial, std::move(prints).value_or(""), last}));
        last ? self->printer_.reset() : self->send_more();
      });
}

}  // namespace tidemark
