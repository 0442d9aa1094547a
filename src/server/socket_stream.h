// A client's non-blocking socket, with or without TLS.
#pragma once

#include "io/descriptor.h"
#include "server/stream.h"

struct ssl_ctx_st;
struct ssl_st;

namespace tidemark::server {

using TlsContext = std::shared_ptr<ssl_ctx_st>;

class SocketStream final : public Stream {
 public:
  // `tls` is null for plain TCP.
  SocketStream(Descriptor socket, const TlsContext& tls);
  SocketStream(SocketStream&& other) noexcept
      : socket_(std::move(other.socket_)), tls_(std::move(other.tls_)) {}

  [[nodiscard]] int fd() const { return socket_.get(); }
  void watch(Loop& loop, Connection& connection, Interest interest) override;
  void change_interest(Connection& connection, Interest interest) override;
  [[nodiscard]] std::string peer() const override;
  [[nodiscard]] std::string origin() const override;
  Moved read(std::span<char> into) override;
  Moved write(Bytes bytes) override;
  [[nodiscard]] bool has_buffered() const override;
  [[nodiscard]] bool in_handshake() const override;
  [[nodiscard]] size_t queued_bytes() const override;
  void drop_tls() override { tls_.reset(); }
  void hold_for_end() const override;
  void end_writing() override;
  void close() override;

 private:
  struct FreeTls {
    void operator()(ssl_st* tls) const;
  };
  [[nodiscard]] Stop tls_stop() const;

  Descriptor socket_;
  std::unique_ptr<ssl_st, FreeTls> tls_;
  Poller* poller_ = nullptr;
};

}  // namespace tidemark::server
