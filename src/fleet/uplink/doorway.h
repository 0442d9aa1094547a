// A stopped node's fleet address, answered by the command that works on its directory. Followers that have
// lost their source keep calling there, and those without an address can be reached in no other way.
#pragma once

#include "fleet/uplink/call.h"

namespace tidemark {

class Doorway final : private Call::Owner {
 public:
  // The call ends unless this keeps it, and becomes its owner. It may throw Error.
  using Greeted = std::function<void(const CallPtr& call, const Hello& hello)>;

  // On `loop`. An empty address, or one that cannot be listened on, brings no calls.
  Doorway(Network& network, Executor& loop, const std::string& address, Greeted greeted);

  [[nodiscard]] bool open() const { return listener_ != nullptr; }
  // It calls again in about a second.
  static void turn_away(const Call& call, std::optional<Position> jump = {});

 private:
  void received(Call& call, Frame& frame, const Message& message) override;
  void closed(Call& call, const Error& error) override;

  const Greeted greeted_;
  std::vector<CallPtr> silent_;  // until their hello
  std::unique_ptr<Listener> listener_;
};

}  // namespace tidemark
