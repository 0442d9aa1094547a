// Links between the nodes of one database, passed in so that fleet logic also runs on a simulated network.
// A link opens only once both ends have proved a token of the same database. Revocation is the caller's job.
//
// Every link and listener belongs to the one-thread Executor that it was given. Its events run there, never
// inside a call, and it is used and destroyed only there (also from its own event), or after that executor
// has stopped. None comes after it is destroyed. Destroy links and listeners before their executor and their
// Network. A link has no thread of its own.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "fleet/tunnel/secure_session.h"
#include "history/credentials.h"
#include "io/executor.h"
#include "status/link_figures.h"

namespace tidemark {

// Immutable, so that one buffer can be queued on many links.
using Message = std::shared_ptr<const std::string>;

constexpr size_t kMaxMessageBytes = size_t{20} << 20;

// A link that breaks wastes the frame and the TLS record that it was in. So these begin at about two packets,
// and grow with what it has carried.
constexpr size_t affordable_to_lose(uint64_t carried, size_t most) {
  return std::min<uint64_t>(std::max<uint64_t>(carried / 64, 2800), most);
}

struct LinkEvents {
  // Only for a dialled link; an accepted one is open already.
  std::function<void()> opened;
  // Whole messages, in the order sent.
  std::function<void(Message)> received;
  // Answers notify_when_drained.
  std::function<void()> drained;
  // The last event. kNoAuth: a token was refused, by either end. kTimeout: no handshake in time.
  // kCorrupt: not this protocol, or too much at once. kIo: anything else, the peer's close included.
  std::function<void(const Error&)> closed;
};

// Counted below TLS, so with its handshake and framing. They move while a long message is in transit.
struct WireBytes {
  uint64_t sent = 0;
  uint64_t received = 0;
  uint64_t held = 0;  // now, of callers' large messages that are unfinished or not handled yet
};

// As a carrier counts them: whole IP packets, with those that open and close connections or are sent again.
struct PacketBytes {
  uint64_t sent = 0;
  uint64_t received = 0;
};

// As agreed in the handshake.
enum class PeerRelease : uint8_t {
  kOutdated,  // older than 0.5.0, so the link is good only for telling it that
  k0_5,
  kCurrent,
};

// A link that goes silent stays open: the caller's heartbeats find that out.
class Link {
 public:
  // Closes. What was sent just before, such as a refusal, still gets a few seconds to leave.
  virtual ~Link() = default;

  // Begins the events. Call it once. Events that are not needed may be empty.
  virtual void start(LinkEvents events) = 0;
  // Queues without limit, also before the link opens. Ignored once it has closed. A message past
  // kMaxMessageBytes closes it.
  virtual void send(Message message) = 0;
  // The same for each, in as few packets as they fit.
  virtual void send_together(std::vector<Message> messages) {
    for (Message& message : messages) send(std::move(message));
  }
  // Queued and not yet taken by the kernel, which holds little more than what is in flight.
  [[nodiscard]] virtual size_t unsent_bytes() const = 0;
  // Asks for one `drained` event, as soon as unsent_bytes() is at most `bytes`.
  virtual void notify_when_drained(size_t bytes) = 0;
  // No `received` event runs while paused, and the peer is soon held up. `closed` waits its turn as well.
  virtual void pause_reading() = 0;
  virtual void resume_reading() = 0;

  // If it is destroyed while this is set, it is reset. Or it could wake with a backlog, which would hold up
  // the link that has taken its place.
  virtual void set_stalled(bool /*stalled*/) {}

  // Valid once open.
  [[nodiscard]] virtual const Identity& peer() const = 0;
  [[nodiscard]] virtual PeerRelease release() const = 0;
  [[nodiscard]] bool outdated() const { return release() == PeerRelease::kOutdated; }
  // Whether the peer knows the frames that 0.6.0 added. One that does not would end the link at the first.
  [[nodiscard]] bool speaks_0_6() const { return release() == PeerRelease::kCurrent; }
  // The time since its handshake began, which no message on it is older than.
  [[nodiscard]] virtual Duration age() const = 0;
  // host:port. The numeric address once open.
  [[nodiscard]] virtual std::string peer_address() const = 0;
  [[nodiscard]] virtual WireBytes wire_bytes() const = 0;
  // Of what this end sends.
  [[nodiscard]] virtual LinkFigures figures() const = 0;
  // Set while the link itself keeps the queues on its way short: its bytes a second, or infinity if it is
  // wide.
  [[nodiscard]] virtual std::optional<double> own_pace() const { return std::nullopt; }
};

class Listener {
 public:
  // Links that were handed over stay open.
  virtual ~Listener() = default;
  // With the port that was chosen, if 0 was asked for.
  [[nodiscard]] virtual std::string address() const = 0;
};

// One node's way onto the network, with its token. Calls are thread-safe. Addresses are host:port.
class Network {
 public:
  virtual ~Network() = default;
  // Throws kInvalid or kIo if it cannot listen there.
  virtual std::unique_ptr<Listener> listen(const std::string& address, Executor& executor,
                                           std::function<void(std::unique_ptr<Link>)> accepted) = 0;
  // Never throws or waits: a failure, a bad address included, is a `closed` event.
  virtual std::unique_ptr<Link> dial(const std::string& address, Executor& executor) = 0;
  // One end of a session with this node's token, for a tunnel. Destroy it before the Network.
  virtual std::unique_ptr<SecureSession> secure(bool dials) = 0;
  // For the links that begin from now on.
  virtual void use_token(const Token& token) = 0;
  // Finds that host in the background, so that a later dial needs no name server.
  virtual void look_up(const std::string& /*address*/) {}
  // Tries a handshake in the background, unless one is under way. False if the last one there failed.
  virtual bool probe(const std::string& /*address*/) { return true; }
  // Over every link so far.
  [[nodiscard]] virtual WireBytes wire_bytes() const = 0;
  // Over every dial so far, whether or not it led to a link.
  [[nodiscard]] virtual PacketBytes dialled_bytes() const {
    return {wire_bytes().sent, wire_bytes().received};
  }
};

}  // namespace tidemark
