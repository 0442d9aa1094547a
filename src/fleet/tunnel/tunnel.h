// One end of a TLS session between a follower and the primary, and the channels that take turns in it.
// docs/internals/fleet-protocol.md has its messages.
#pragma once

#include <map>

#include "fleet/send_window.h"
#include "fleet/tunnel/channel.h"
#include "fleet/tunnel/secure_session.h"
#include "io/executor.h"

namespace tidemark {

constexpr size_t kMostChannels = 1024;

class Tunnel {
 public:
  // Of a follower's tunnels, in the order in which one process opened them.
  struct Name {
    uint64_t process = 0;
    uint64_t serial = 0;
  };
  // None may destroy the tunnel, except `failed`.
  struct Hooks {
    std::function<void(std::string encrypted)> send;
    // For what goes wrong outside receive(). The owner must destroy the tunnel.
    std::function<void(const Error&)> failed;
    // These are the primary's, and may throw Error to end the tunnel. The first comes before any other.
    std::function<void(const Identity& follower, Name name)> named;
    std::function<void(std::unique_ptr<TunnelChannel>, std::string greeting)> called;
    // Before anything is sent or taken.
    std::function<void()> require_allowed = [] {};
  };

  // With a name, it is the follower's end, and begins the handshake.
  Tunnel(Executor& loop, Clock& clock, std::unique_ptr<SecureSession> session, Hooks hooks,
         std::optional<Name> name);
  ~Tunnel() { end("the node is stopping"); }

  // Throws Error if the tunnel cannot go on.
  void receive(Bytes encrypted);
  // On the follower. Nothing of it is sent before the primary has proved itself.
  void open(const std::shared_ptr<ChannelState>& channel, std::string greeting);
  // Throws Error if the peer has owed an answer for that long.
  void check(Duration patience);
  // Tells its channels why. Only the destructor may follow.
  void end(const std::string& why);

 private:
  enum class Kind : uint8_t { kName, kOpen, kData, kCredit, kClose, kMark, kReceipt };
  struct Entry {
    std::shared_ptr<ChannelState> state;
    std::optional<std::string> greeting;  // until it is sent
  };

  void take(ByteReader message);
  void add(uint64_t id, Entry entry);
  void put(Kind kind, uint64_t number, Bytes bytes = {});
  void put_turn(uint64_t id);
  void flush_soon();
  void flush();

  Executor& loop_;
  Clock& clock_;
  const Hooks hooks_;
  const std::optional<Name> name_;
  const std::unique_ptr<SecureSession> session_;
  const Instant began_ = clock_.now();
  std::string incoming_;
  std::string outgoing_;
  std::optional<SendWindow> window_;  // once the name has passed
  std::map<uint64_t, Entry> channels_;
  uint64_t last_id_ = 0;
  std::deque<uint64_t> turns_;
  bool flush_posted_ = false;
  const std::shared_ptr<void> alive_ = std::make_shared<char>();
};

}  // namespace tidemark
