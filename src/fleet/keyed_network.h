// Keeps a retired key off every link, and spreads the list of keys.
//
// A node that has a list begins each link with its rank. If the two ends differ, the link carries only the
// later list, and closes. A node that takes a new list closes all its links, since the retired key may have
// proved them. So whoever uses a link knows that its peer is admitted, and goes by the same list.
// A tunnel passes through relays, so its two ends judge each other too.
// Before the first rotation it sends nothing.
#pragma once

#include <map>
#include <mutex>

#include "fleet/network.h"
#include "history/key_ring.h"

namespace tidemark {

// Destroy it once its links' executors have stopped, and before those are destroyed.
class KeyedNetwork final : public Network {
 public:
  // `learn` is given a peer's list that the ring lacks, on that link's executor, and has the ring adopt it.
  KeyedNetwork(Network& network, Clock& clock, KeyRing keys, std::function<void(KeyListPtr)> learn);
  ~KeyedNetwork() override;

  // Call it when the ring or the token has changed.
  void close_links();

  std::unique_ptr<Listener> listen(const std::string& address, Executor& executor,
                                   std::function<void(std::unique_ptr<Link>)> accepted) override;
  std::unique_ptr<Link> dial(const std::string& address, Executor& executor) override;
  std::unique_ptr<SecureSession> secure(bool dials) override;
  void use_token(const Token& token) override { network_.use_token(token); }
  void look_up(const std::string& address) override { network_.look_up(address); }
  bool probe(const std::string& address) override { return network_.probe(address); }
  [[nodiscard]] WireBytes wire_bytes() const override { return network_.wire_bytes(); }
  [[nodiscard]] PacketBytes dialled_bytes() const override { return network_.dialled_bytes(); }

 private:
  class Session;
  class KeyedLink;

  // Whether a peer that is not admitted may be sent the list now.
  bool may_tell_an_outsider();

  Network& network_;
  Clock& clock_;
  const KeyRing keys_;
  const std::function<void(KeyListPtr)> learn_;
  std::mutex mutex_;  // guards all below
  uint64_t last_serial_ = 0;
  std::map<uint64_t, std::pair<std::weak_ptr<Session>, Executor*>> sessions_;
  Instant next_outsider_;
  std::map<uint64_t, std::shared_ptr<Session>> exchanging_;  // which outlive their users
};

}  // namespace tidemark
