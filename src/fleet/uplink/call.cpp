#include "fleet/uplink/call.h"

namespace tidemark {
namespace {

void receive(Call& call, Message message) {
  call.received_bytes += message->size();
  Frame frame = decode_frame(*message);
  if (std::holds_alternative<Receipt>(frame) && !call.address.empty())
    return send_unless_stalled(*call.link, std::move(message));
  if (const auto* part = std::get_if<Part>(&frame); part != nullptr && !call.address.empty()) {
    if (call.parts.size() + part->bytes.size() > kMaxMessageBytes)
      fail(Code::kCorrupt, "a frame has too many parts");
    call.parts += part->bytes;
    if (!part->last) return;
    message = std::make_shared<const std::string>(std::exchange(call.parts, {}));
    frame = decode_frame(*message);
  }
  if (call.parcels && is_one_of<ParcelManifest, Scrap>(message)) {
    message = call.parcels->take(message, *call.link);
    if (!message) return;
    frame = decode_frame(*message);
  }
  call.owner->received(call, frame, message);
}

LinkEvents events_of(const std::weak_ptr<Call>& weak) {
  return {.received =
              [weak](const Message& message) {
                const CallPtr self = weak.lock();
                try {
                  receive(*self, message);
                } catch (const Error& error) {
                  self->owner->closed(*self, error);
                }
              },
          .closed =
              [weak](const Error& error) {
                const CallPtr self = weak.lock();
                self->owner->closed(*self, error);
              }};
}

}  // namespace

CallPtr Call::dial(Network& network, Executor& loop, Clock& clock, std::string address, Approach approach,
                   Owner& owner) {
  auto call = std::make_shared<Call>();
  call->owner = &owner;
  call->link = network.dial(address, loop);
  call->address = std::move(address);
  call->approach = approach;
  call->dialled = clock.now();
  LinkEvents events = events_of(call);
  events.opened = [&clock, weak = std::weak_ptr(call)] {
    const CallPtr self = weak.lock();
    if (self->link->outdated()) {
      return self->owner->closed(*self,
                                 Error(Code::kInvalid, "its release is older than 0.5.0, so upgrade it"));
    }
    self->round_trip = (clock.now() - self->dialled) / 2;  // one for TCP and one for TLS
    self->open = true;
    self->owner->opened(*self);
  };
  call->link->start(std::move(events));
  return call;
}

CallPtr Call::answer(std::unique_ptr<Link> link, Owner& owner) {
  auto call = std::make_shared<Call>();
  call->owner = &owner;
  call->link = std::move(link);
  call->link->start(events_of(call));
  return call;
}

}  // namespace tidemark
