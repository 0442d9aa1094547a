// A dialled link that speaks frames, and can be handed from one owner to another.
#pragma once

#include "fleet/context.h"
#include "fleet/parcel.h"

namespace tidemark {

struct Call {
  // An owner may drop the call from within any of these.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void opened(Call& /*call*/) {}
    // An Error that this throws ends in closed().
    virtual void received(Call& call, Frame& frame, const Message& message) = 0;
    virtual void closed(Call& call, const Error& error) = 0;
  };

  static std::shared_ptr<Call> dial(Network& network, Executor& loop, Clock& clock, std::string address,
                                    Approach approach, Owner& owner);
  static std::shared_ptr<Call> dial(const FleetContext& context, std::string address, Approach approach,
                                    Owner& owner) {
    return dial(context.network, context.loop, context.environment.clock, std::move(address), approach,
                owner);
  }
  // Of a link that was accepted. It has no address.
  static std::shared_ptr<Call> answer(std::unique_ptr<Link> link, Owner& owner);
  void send(const Frame& frame) const { send_unless_stalled(*link, encode_frame(frame)); }

  Owner* owner = nullptr;
  std::unique_ptr<Link> link;
  std::string address;
  Approach approach = Approach::kConfigured;
  Instant dialled;
  bool open = false;
  uint64_t received_bytes = 0;            // of its messages
  std::optional<ParcelReceiver> parcels;  // on a follower's link to a source
  std::string parts;                      // of a frame
  Duration round_trip{};                  // the least seen, once open
};

using CallPtr = std::shared_ptr<Call>;

}  // namespace tidemark
