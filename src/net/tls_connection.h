// One TLS connection. Its work runs on the one thread of its socket's io_context; its calls are thread-safe.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>

#include "net/connect_race.h"
#include "net/framing.h"
#include "net/mailbox.h"
#include "net/tls_network.h"

namespace tidemark {

// What all connections of a network have in common.
struct ConnectionContext {
  asio::ssl::context tls;
  PublicKey database_key;
  TlsOptions options;
  std::atomic<uint64_t> bytes_sent = 0;
  std::atomic<uint64_t> bytes_received = 0;
};

std::string address_of(const Tcp::endpoint& endpoint);

class TlsConnection : public std::enable_shared_from_this<TlsConnection> {
 public:
  using HandshakeDone = std::function<void(const std::optional<Error>& failure)>;

  // `place` is held for as long as the socket is.
  TlsConnection(Tcp::socket socket, ConnectionContext& context, std::shared_ptr<Mailbox> mailbox,
                std::shared_ptr<void> place = {});

  void dial(std::string address);
  void accept(HandshakeDone done);
  void abort(Error reason);
  // Its user's end. Destroying that closes the connection.
  std::unique_ptr<Link> make_link();

 private:
  class UserEnd;
  enum class State : uint8_t { kOpening, kOpen, kLingering, kClosed };
  using ErrorCode = boost::system::error_code;

  // The largest that TLS allows.
  static constexpr size_t kRecordBytes = 16384;

  template <class Work>
  void post(Work work);
  // A completion handler that closes the connection on failure, and otherwise calls `next` with the result.
  template <class Next>
  auto then(const char* action, Next next);

  void close_after(Duration limit, Error reason);
  void resolve(const std::string& address, std::function<void()> connected);
  void open_tunnel(const std::string& address);
  void shake_hands(asio::ssl::stream_base::handshake_type role);
  void read();
  void write();
  void update_key_if_due();
  void linger();
  void close(const Error& reason);
  void count_wire_bytes();
  [[nodiscard]] Error explain(const char* action, const ErrorCode& error);

  ConnectionContext& context_;
  asio::ssl::stream<Tcp::socket> stream_;
  asio::steady_timer deadline_;
  std::optional<Tcp::resolver> resolver_;
  std::shared_ptr<ConnectRace> race_;
  std::shared_ptr<Mailbox> mailbox_;
  std::shared_ptr<void> place_;
  HandshakeDone handshake_done_;
  State state_ = State::kOpening;
  std::string tunnel_address_;
  FrameWriter writer_;
  FrameReader reader_;
  std::string outgoing_;
  std::string incoming_;
  WireBytes wire_bytes_;
  Instant key_made_ = std::chrono::steady_clock::now();
  uint64_t sent_before_key_ = 0;
  bool reading_ = false;
  bool writing_ = false;
};

}  // namespace tidemark
