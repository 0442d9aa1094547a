// A client's non-blocking socket, with or without TLS.
#pragma once

#include <memory>
#include <span>

#include "base/bytes.h"
#include "io/descriptor.h"

struct ssl_ctx_st;
struct ssl_st;

namespace tidemark::server {

using TlsContext = std::shared_ptr<ssl_ctx_st>;

class Stream {
 public:
  // TLS may need to write in order to read, and the reverse.
  enum class Stop : uint8_t { kNone, kNeedsRead, kNeedsWrite, kEnded, kNotTls, kBroken };
  struct Moved {
    size_t bytes = 0;
    Stop stop = Stop::kNone;
  };

  // `tls` is null for plain TCP.
  Stream(Descriptor socket, const TlsContext& tls);

  [[nodiscard]] int fd() const { return socket_.get(); }
  // Equal for peers that are likely to be one party.
  [[nodiscard]] std::string origin() const;
  Moved read(std::span<char> into);
  // After a partial write, the next must begin with the bytes that were left.
  Moved write(Bytes bytes);
  // Whether read() has bytes that the socket will not announce.
  [[nodiscard]] bool has_decrypted() const;
  [[nodiscard]] bool in_handshake() const;
  // Written, and not yet acknowledged by the peer's machine.
  [[nodiscard]] size_t queued_bytes() const;
  // Goes on in plain text, to tell a peer that it should have spoken TLS.
  void drop_tls() { tls_.reset(); }
  // Keeps the last, partly filled packet until end_writing(), so that the peer gets both at once.
  void hold_for_end() const;
  void end_writing();
  void close();

 private:
  struct FreeTls {
    void operator()(ssl_st* tls) const;
  };
  [[nodiscard]] Stop tls_stop() const;

  Descriptor socket_;
  std::unique_ptr<ssl_st, FreeTls> tls_;
};

}  // namespace tidemark::server
