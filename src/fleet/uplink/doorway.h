// A stopped node's fleet address, answered by the command that works on its directory. Followers that have
// lost their source keep calling there, and those without an address can be reached in no other way.
#pragma once

#include <map>

#include "fleet/frames.h"

namespace tidemark {

class Doorway {
 public:
  // Its result ends the call. An Error that it throws does too.
  using Greeted = std::function<Refusal(const Identity& caller, const Hello& hello)>;

  // On `loop`. An empty address, or one that cannot be listened on, brings no calls.
  Doorway(Network& network, Executor& loop, const std::string& address, Greeted greeted);

  [[nodiscard]] bool open() const { return listener_ != nullptr; }

 private:
  void accept(std::unique_ptr<Link> link);
  void receive(uint64_t serial, const Message& message);

  const Greeted greeted_;
  std::map<uint64_t, std::unique_ptr<Link>> links_;  // by serial
  uint64_t next_serial_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace tidemark
