#include "fleet/uplink/call.h"

namespace tidemark {

CallPtr Call::dial(Network& network, Executor& loop, Clock& clock, std::string address, Approach approach,
                   Owner& owner) {
  auto call = std::make_shared<Call>();
  call->owner = &owner;
  call->link = network.dial(address, loop);
  call->address = std::move(address);
  call->approach = approach;
  call->dialled = clock.now();
  const std::weak_ptr<Call> weak = call;
  call->link->start({
      .opened =
          [&clock, weak] {
            const CallPtr self = weak.lock();
            self->round_trip = (clock.now() - self->dialled) / 2;  // one for TCP and one for TLS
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
