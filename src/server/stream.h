// What a client's bytes come and go by. It never blocks.
#pragma once

#include <memory>
#include <span>

#include "base/bytes.h"
#include "server/poller.h"

namespace tidemark::server {

class Connection;
class Loop;

class Stream {
 public:
  // TLS may need to write in order to read, and the reverse.
  enum class Stop : uint8_t { kNone, kNeedsRead, kNeedsWrite, kEnded, kNotTls, kBroken };
  struct Moved {
    size_t bytes = 0;
    Stop stop = Stop::kNone;
  };

  virtual ~Stream() = default;

  // From then until close(), the loop tells the connection when the stream is ready.
  virtual void watch(Loop& loop, Connection& connection, Interest interest) = 0;
  virtual void change_interest(Connection& /*connection*/, Interest /*interest*/) {}
  // For the log.
  [[nodiscard]] virtual std::string peer() const = 0;
  // Equal for peers that are likely to be one party.
  [[nodiscard]] virtual std::string origin() const { return peer(); }
  virtual Moved read(std::span<char> into) = 0;
  // After a partial write, the next must begin with the bytes that were left.
  virtual Moved write(Bytes bytes) = 0;
  // Whether read() has bytes that the loop will not announce.
  [[nodiscard]] virtual bool has_buffered() const = 0;
  [[nodiscard]] virtual bool in_handshake() const { return false; }
  // Written, and not yet acknowledged by the peer's machine.
  [[nodiscard]] virtual size_t queued_bytes() const = 0;
  // Goes on in plain text, to tell a peer that it should have spoken TLS.
  virtual void drop_tls() {}
  // Keeps the last, partly filled packet until end_writing(), so that the peer gets both at once.
  virtual void hold_for_end() const {}
  virtual void end_writing() = 0;
  virtual void close() = 0;
};

using StreamPtr = std::unique_ptr<Stream>;

}  // namespace tidemark::server
