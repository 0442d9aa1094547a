#include "fleet/uplink/call.h"

namespace tidemark {

CallPtr Call::dial(const FleetContext& context, std::string address, Approach approach, Owner& owner) {
  auto call = std::make_shared<Call>();
  call->owner = &owner;
  call->link = context.network.dial(address, context.loop);
  call->address = std::move(address);
  call->approach = approach;
  call->dialled = context.now();
  const std::weak_ptr<Call> weak = call;
  call->link->start({
      .opened =
          [&context, weak] {
            const CallPtr self = weak.lock();
            self->round_trip = (context.now() - self->dialled) / 2;  // one for TCP and one for TLS
            self->owner->opened(*self);
          },
      .received =
          [weak](const Message& message) {
            const CallPtr self = weak.lock();
            try {
              Frame frame = decode_frame(*message);
              self->owner->received(*self, frame, message);
            } catch (const Error& error) {
              self->owner->closed(*self, error);
            }
          },
      .closed =
          [weak](const Error& error) {
            const CallPtr self = weak.lock();
            self->owner->closed(*self, error);
          },
  });
  return call;
}

}  // namespace tidemark
