#include "fleet/connection.h"

namespace tidemark {

ConnectionPtr Connection::dial(const FleetContext& context, std::string address, Approach approach,
                               Owner& owner) {
  auto connection = std::make_shared<Connection>();
  connection->owner = &owner;
  connection->link = context.network.dial(address, context.loop);
  connection->address = std::move(address);
  connection->approach = approach;
  connection->dialled = context.now();
  const std::weak_ptr<Connection> weak = connection;
  connection->link->start({
      .opened =
          [&context, weak] {
            const ConnectionPtr self = weak.lock();
            self->round_trip = (context.now() - self->dialled) / 2;  // one for TCP and one for TLS
            self->owner->opened(*self);
          },
      .received =
          [weak](const Message& message) {
            const ConnectionPtr self = weak.lock();
            try {
              Frame frame = decode_frame(*message);
              self->owner->received(*self, frame, message);
            } catch (const Error& error) {
              self->owner->closed(*self, error);
            }
          },
      .closed =
          [weak](const Error& error) {
            const ConnectionPtr self = weak.lock();
            self->owner->closed(*self, error);
          },
  });
  return connection;
}

}  // namespace tidemark
