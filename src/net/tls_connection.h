// One TLS connection. Its work, and its owner's, runs on the one thread of its socket's io_context.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <map>

#include "net/address_order.h"
#include "net/connect_race.h"
#include "net/framing.h"
#include "net/link_meter.h"
#include "net/lookup.h"
#include "net/note.h"
#include "net/patience.h"
#include "net/tls_network.h"

namespace tidemark {

class Spreader;

// What all connections of a network have in common.
struct ConnectionContext {
  [[nodiscard]] size_t accepted() const { return places.use_count() - 1; }

  asio::ssl::context tls;  // under mutex
  TlsOptions options;
  std::atomic<uint64_t> bytes_sent = 0;
  std::atomic<uint64_t> bytes_received = 0;
  PacketCounter dialled{};
  const std::shared_ptr<void> places = std::make_shared<char>();  // each accepted socket holds a copy
  mutable std::mutex mutex{};
  std::map<uint64_t, std::weak_ptr<Spreader>>
      spreaders{};                                   // by the number that they invite with; under mutex
  std::map<std::string, HeldBytes> held_by_token{};  // for accepted links; under mutex
};

std::string address_of(const Tcp::endpoint& endpoint);

class TlsConnection : public std::enable_shared_from_this<TlsConnection> {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void opened(TlsConnection& /*connection*/) {}
    // These two return whether to read on before resume_reading(). An Error that they throw closes.
    virtual bool received(Message /*message*/) {
      fail(Code::kCorrupt, "the peer sent a message on a side connection");
    }
    virtual bool noted(TlsConnection& connection, const Note& note) = 0;
    // The last bytes have been written. If it adds none, it is not asked again before write() or wake().
    virtual void fill(TlsConnection& connection, std::string& out) = 0;
    virtual void closed(TlsConnection& connection, const Error& reason) = 0;
  };
  // Gives the connection its owner, if it succeeded and is wanted.
  using HandshakeDone = std::function<void(const std::optional<Error>& failure)>;

  // The largest that TLS allows.
  static constexpr size_t kRecordBytes = 16384;

  // `patience` limits the tunnel and the handshake, and learns from them.
  TlsConnection(Tcp::socket socket, ConnectionContext& context, std::shared_ptr<Patience> patience);

  // From any thread.

  template <class Work>
  void post(Work work) {
    asio::post(deadline_.get_executor(),
               [self = shared_from_this(), work = std::move(work)]() mutable { work(*self); });
  }
  [[nodiscard]] asio::any_io_executor executor() { return deadline_.get_executor(); }
  void dial(std::string address, std::shared_ptr<AddressOrder> order, HandshakeDone done);
  void accept(HandshakeDone done);
  void abort(Error reason);
  void wake();
  void resume_reading();
  void post_after(Duration delay, std::function<void()> work);

  // On its own thread, or before it begins.

  void set_owner(std::shared_ptr<Owner> owner);
  void set_meter(std::shared_ptr<LinkMeter> meter);
  // A side connection to the same node, on the same thread.
  std::shared_ptr<TlsConnection> dial_beside(std::shared_ptr<Owner> owner);
  // It closes if the second does not follow the first in the time that a handshake gets.
  void expect_word();
  void heard_word() { deadline_.cancel(); }
  // From now on its owner is asked for more only once the kernel has sent all, and the peer does the closing.
  void keep_no_queue();
  // If the host allows it.
  void choose_congestion_control(const std::string& name);
  void write();
  // Closes once the peer has, or after a few seconds.
  void linger();
  // Closes at once, and the kernel sends nothing more.
  void reset();

  [[nodiscard]] ConnectionContext& context() const { return context_; }
  [[nodiscard]] bool closed() const { return state_ == State::kClosed; }
  [[nodiscard]] bool dialled() const { return !place_; }
  [[nodiscard]] Instant began() const { return began_; }
  // Or has yet to.
  [[nodiscard]] bool looking_up() const { return !race_; }
  // Nothing until TCP has connected.
  [[nodiscard]] std::optional<Duration> handshake_time() const;
  // These once it is open.
  [[nodiscard]] Identity peer();
  [[nodiscard]] const std::string& peer_address() const { return peer_address_; }
  [[nodiscard]] PeerRelease release();
  [[nodiscard]] bool is_side();
  // The size for the next record.
  [[nodiscard]] size_t record_bytes() const { return affordable_to_lose(wire_bytes_.sent, kRecordBytes); }
  [[nodiscard]] const std::string& congestion_control() const { return congestion_control_; }
  // It stays open until the owner's closed() has returned.
  [[nodiscard]] int socket() { return tcp_.native_handle(); }
  [[nodiscard]] TcpReading read_tcp() { return tidemark::read_tcp(socket()); }

 private:
  enum class State : uint8_t { kOpening, kOpen, kLingering, kClosed };
  using ErrorCode = boost::system::error_code;

  // A completion handler that closes the connection on failure, and otherwise calls `next` with the result.
  template <class Next>
  auto then(const char* action, Next next);

  void close_after(Duration limit, Error reason);
  void connect(const Lookup& lookup, const std::shared_ptr<AddressOrder>& order);
  void connected();
  void open_tunnel();
  void begin_tls();
  void shake_hands();
  void open();
  void read();
  void written();
  void update_key_if_due();
  void close(const Error& reason);
  void count_wire_bytes();
  void count_packets_read();
  [[nodiscard]] Error explain(const char* action, const ErrorCode& error);

  ConnectionContext& context_;
  Tcp::socket tcp_;
  // It takes some 130 kB, so a caller gets it only with its first bytes. A proxy may pass on every call of a
  // follower whose link is silent, and none of its hang-ups.
  std::unique_ptr<asio::ssl::stream<Tcp::socket&>> stream_;
  asio::steady_timer deadline_;
  const std::shared_ptr<Patience> patience_;
  std::optional<Instant> connected_at_;
  std::shared_ptr<ConnectRace> race_;
  std::shared_ptr<void> place_;
  std::shared_ptr<Owner> owner_;
  std::shared_ptr<LinkMeter> meter_;
  HandshakeDone handshake_done_;
  State state_ = State::kOpening;
  std::string peer_address_;
  std::string congestion_control_;
  FrameReader reader_;
  std::string outgoing_;
  std::string incoming_;
  WireBytes wire_bytes_;
  WireBytes metered_bytes_;
  PacketCounter::Counted counted_packets_{};
  Instant next_packet_count_;
  TcpReading metered_reading_;
  Instant next_reading_;
  const Instant began_ = std::chrono::steady_clock::now();
  Instant key_made_ = began_;
  uint64_t sent_before_key_ = 0;
  bool corked_ = false;
  bool keeps_no_queue_ = false;
  bool reading_ = false;
  bool writing_ = false;
};

}  // namespace tidemark
