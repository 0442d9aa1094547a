// Asks one node where it stands, without becoming its follower, and may show it a position as evidence.
// It has no timeout of its own. Destroying it, from `done` too, ends the call.
#pragma once

#include "fleet/uplink/call.h"

namespace tidemark {

Hello inquiry_hello(std::string name, const std::optional<Position>& evidence, const Link& link);

class Inquiry final : private Call::Owner {
 public:
  // An authentic position, or nothing from a node that is empty or refuses. An error if it gave no answer,
  // or is not ready to.
  using Reply = std::expected<std::optional<Position>, Error>;

  Inquiry(const FleetContext& context, std::string address, std::optional<Position> evidence,
          std::move_only_function<void(Reply)> done);

 private:
  void opened(Call& call) override;
  void received(Call& call, Frame& frame, const Message& message) override;
  void closed(Call& call, const Error& error) override;
  void end(Reply reply);

  const FleetContext& context_;
  const std::optional<Position> evidence_;
  std::move_only_function<void(Reply)> done_;
  CallPtr call_;
};

}  // namespace tidemark
