// Lets members and followers call the same port. It hands the fleet's source only the followers, and only
// while this member is the primary.
#pragma once

#include <map>

#include "fleet/network.h"

namespace tidemark::group {

class FleetPort final : public Network {
 public:
  struct Hooks {
    std::function<void(std::unique_ptr<Link>, const Message& greeting)> take_member;
    // The frame that turns a follower away, or null to let it in.
    std::function<Message()> turn_away;
    // The first message of one that is to be turned away. It may take the link instead.
    std::function<void(const Message&, std::unique_ptr<Link>&)> overhear;
  };

  explicit FleetPort(Network& network) : network_(network) {}

  // On the listener's executor. Callers before then are dropped.
  void open(Hooks hooks) { hooks_ = std::move(hooks); }
  // Where it listens.
  [[nodiscard]] const std::string& address() const { return address_; }

  std::unique_ptr<Listener> listen(const std::string& address, Executor& executor,
                                   std::function<void(std::unique_ptr<Link>)> accepted) override;
  std::unique_ptr<SecureSession> secure(bool dials) override { return network_.secure(dials); }
  void use_token(const Token& token) override { network_.use_token(token); }
  void look_up(const std::string& address) override { network_.look_up(address); }
  bool probe(const std::string& address) override { return network_.probe(address); }
  std::unique_ptr<Link> dial(const std::string& address, Executor& executor) override {
    return network_.dial(address, executor);
  }
  [[nodiscard]] WireBytes wire_bytes() const override { return network_.wire_bytes(); }

 private:
  class PeekedLink;

  void accept(std::unique_ptr<Link> link, Executor& executor);
  void sort(uint64_t serial, const Message& first);

  Network& network_;
  Hooks hooks_;
  std::string address_;
  std::function<void(std::unique_ptr<Link>)> take_follower_;
  std::map<uint64_t, std::unique_ptr<Link>> unheard_;
  uint64_t next_serial_ = 0;
};

}  // namespace tidemark::group
