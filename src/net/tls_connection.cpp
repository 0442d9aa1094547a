#include "net/tls_connection.h"

#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "history/certificate.h"
#include "io/address.h"
#include "net/tls_context.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

// Longer than a resolver takes to give up. Even then, the next dial takes up the same look-up.
constexpr Duration kLongestLookup = 2min;
constexpr Duration kLingerTime = std::chrono::seconds(3);
constexpr Duration kReadingInterval = std::chrono::milliseconds(250);
constexpr Duration kPacketCountInterval = 5ms;
constexpr int kUnsentBytes = 64 << 10;

bool is_about_tokens(int reason) {
  switch (reason) {
    case SSL_R_PEER_DID_NOT_RETURN_A_CERTIFICATE:
    case SSL_R_SSLV3_ALERT_BAD_CERTIFICATE:
    case SSL_R_TLSV1_ALERT_UNKNOWN_CA:
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
    case SSL_R_TLSV13_ALERT_CERTIFICATE_REQUIRED:
      return true;
    default:
      return false;
  }
}

}  // namespace

std::string address_of(const Tcp::endpoint& endpoint) {
  return Address{endpoint.address().to_string(), endpoint.port()}.text();
}

template <class Next>
auto TlsConnection::then(const char* action, Next next) {
  return
      [self = shared_from_this(), action, next = std::move(next)](const ErrorCode& error, auto&&... result) {
        self->count_wire_bytes();
        if (self->state_ == State::kClosed) return;
        if (error) return self->close(self->explain(action, error));
        next(result...);
      };
}

TlsConnection::TlsConnection(Tcp::socket socket, ConnectionContext& context,
                             std::shared_ptr<Patience> patience)
    : context_(context),
      tcp_(std::move(socket)),
      deadline_(tcp_.get_executor()),
      patience_(std::move(patience)),
      place_(tcp_.is_open() ? context.places : nullptr) {
  if (dialled()) begin_tls();
}

void TlsConnection::begin_tls() {
  const std::scoped_lock lock(context_.mutex);
  stream_ = std::make_unique<asio::ssl::stream<Tcp::socket&>>(
      tcp_, make_tls_session(context_.tls.native_handle()).release());
}

std::shared_ptr<TlsConnection> TlsConnection::dial_beside(std::shared_ptr<Owner> owner) {
  auto side = std::make_shared<TlsConnection>(Tcp::socket(tcp_.get_executor()), context_, patience_);
  side->set_owner(std::move(owner));
  offer_as_side(side->stream_->native_handle());
  side->dial(peer_address_, std::make_shared<AddressOrder>(), {});
  return side;
}

void TlsConnection::dial(std::string address, std::shared_ptr<AddressOrder> order, HandshakeDone done) {
  post([address = std::move(address), order = std::move(order), done = std::move(done)](TlsConnection& self) {
    self.handshake_done_ = done;
    const std::string& proxy = self.context_.options.proxy.address;
    try {
      if (!proxy.empty()) self.peer_address_ = Address::parse(address).text();
      // A link proves its peer, but a proxy gets its password first.
      const bool harmless = self.context_.options.proxy.user.empty();
      self.connect(Lookup(Address::parse(proxy.empty() ? address : proxy),
                          harmless ? Lookup::Denial::kDoubted : Lookup::Denial::kBelieved),
                   order);
    } catch (const Error& error) {
      self.close(Error(Code::kIo, error.what()));
    }
  });
}

void TlsConnection::accept(HandshakeDone done) {
  post([done = std::move(done)](TlsConnection& self) {
    self.handshake_done_ = done;
    self.connected();
  });
}

void TlsConnection::abort(Error reason) {
  post([reason = std::move(reason)](TlsConnection& self) { self.close(reason); });
}

void TlsConnection::set_owner(std::shared_ptr<Owner> owner) {
  owner_ = std::move(owner);
  if (state_ == State::kOpen) owner_->opened(*this);
}

void TlsConnection::wake() {
  post([](TlsConnection& self) { self.write(); });
}

void TlsConnection::resume_reading() {
  post([](TlsConnection& self) { self.read(); });
}

void TlsConnection::post_after(Duration delay, std::function<void()> work) {
  const auto timer = std::make_shared<asio::steady_timer>(deadline_.get_executor(), delay);
  timer->async_wait([timer, work = std::move(work)](ErrorCode /*never cancelled*/) { work(); });
}

void TlsConnection::expect_word() {
  close_after(patience_->limit(), Error(Code::kTimeout, "the peer said nothing"));
}

void TlsConnection::keep_no_queue() {
  keeps_no_queue_ = true;
  limit_unsent_bytes(tcp_.native_handle(), 1);
}

void TlsConnection::choose_congestion_control(const std::string& name) {
  congestion_control_ = tidemark::choose_congestion_control(tcp_.native_handle(), name);
}

Identity TlsConnection::peer() { return peer_identity(stream_->native_handle()); }

PeerRelease TlsConnection::release() { return peer_release(stream_->native_handle()); }
bool TlsConnection::is_side() { return agreed_on_side(stream_->native_handle()); }

void TlsConnection::close_after(Duration limit, Error reason) {
  deadline_.expires_after(limit);
  deadline_.async_wait(
      [self = shared_from_this(), state = state_, reason = std::move(reason)](ErrorCode error) {
        // It may have been moved just as it came due.
        if (!error && self->state_ == state && self->deadline_.expiry() <= Instant::clock::now())
          self->close(reason);
      });
}

std::optional<Duration> TlsConnection::handshake_time() const {
  return connected_at_.transform([](Instant since) { return Instant::clock::now() - since; });
}

void TlsConnection::connect(const Lookup& lookup, const std::shared_ptr<AddressOrder>& order) {
  std::vector<Tcp::endpoint> endpoints;
  const Duration waited = Instant::clock::now() - began_;
  try {
    endpoints = lookup.wait({});
    if (endpoints.empty() && waited > kLongestLookup) fail(Code::kTimeout, "no name server answers");
  } catch (const Error& error) {
    return close(Error(error.code(), fmt::format("cannot find the host: {}", error.what())));
  }
  if (endpoints.empty()) {
    // The look-up may outlive this thread, so it cannot call back.
    deadline_.expires_after(std::clamp<Duration>(waited / 8, 1ms, 50ms));
    return deadline_.async_wait(then("find the host", [this, lookup, order] { connect(lookup, order); }));
  }
  close_after(context_.options.handshake_timeout, Error(Code::kTimeout, "no answer in time"));
  order->arrange(endpoints);
  // It holds no share of this connection, which owns it. The deadline does.
  race_ = ConnectRace::start(
      executor(), std::move(endpoints),
      [this, order](const ErrorCode& error, Tcp::socket socket) {
        if (error) return close(explain("connect", error));
        ErrorCode already_reset;
        order->put_last(socket.remote_endpoint(already_reset));
        tcp_ = std::move(socket);
        connected();
      },
      &context_.dialled);
}

void TlsConnection::connected() {
  connected_at_ = Instant::clock::now();
  close_after(patience_->limit(),
              Error(Code::kTimeout, dialled() ? "no answer in time" : "no handshake in time"));
  if (dialled()) return context_.options.proxy.address.empty() ? shake_hands() : open_tunnel();
  tcp_.async_wait(Tcp::socket::wait_read, then("shake hands", [this] {
                    begin_tls();
                    shake_hands();
                  }));
}

void TlsConnection::open_tunnel() {
  const auto check_reply = [this](size_t size) {
    if (const auto refusal = tunnel_refusal(incoming_, size)) return close(*refusal);
    shake_hands();
  };
  outgoing_ = context_.options.proxy.tunnel_request(Address::parse(peer_address_));
  asio::async_write(tcp_, asio::buffer(outgoing_), then("write to the proxy", [=, this](size_t) {
                      asio::async_read_until(tcp_, asio::dynamic_buffer(incoming_, kRecordBytes), "\r\n\r\n",
                                             then("read from the proxy", check_reply));
                    }));
}

void TlsConnection::shake_hands() {
  choose_congestion_control(context_.options.congestion_control);
  limit_unsent_bytes(tcp_.native_handle(), kUnsentBytes);
  ErrorCode already_reset;
  std::ignore = tcp_.set_option(Tcp::no_delay(true), already_reset);
  if (peer_address_.empty()) peer_address_ = address_of(tcp_.remote_endpoint(already_reset));
  stream_->async_handshake(dialled() ? asio::ssl::stream_base::client : asio::ssl::stream_base::server,
                           then("shake hands", [this] { open(); }));
  // Its first words have left. A short queue would drop the hello if that came right behind its last ones.
  corked_ = dialled() && read_tcp().round_trip >= kLongRoundTrip;
  if (corked_) cork(tcp_.native_handle(), true);
}

void TlsConnection::open() {
  state_ = State::kOpen;
  patience_->note(*handshake_time());
  deadline_.cancel();
  if (owner_) owner_->opened(*this);
  if (const auto done = std::exchange(handshake_done_, {})) done({});
  if (!owner_) return close(Error(Code::kIo, "closed at this end"));
  if (const Identity caller = peer(); !dialled() && !caller.is_primary) {
    const std::scoped_lock lock(context_.mutex);
    HeldBytes& held = context_.held_by_token[caller.name];
    if (!held) held = std::make_shared<std::atomic<size_t>>();
    reader_.count_in(held);
  }
  incoming_.resize(kRecordBytes);
  count_wire_bytes();
  write();
  read();
}

void TlsConnection::read() {
  if (closed() || std::exchange(reading_, true)) return;
  stream_->async_read_some(asio::buffer(incoming_), then("read", [this](size_t size) {
                             reading_ = false;
                             bool room = true;
                             try {
                               // Nobody is left to take a caller's messages.
                               const bool wanted = state_ != State::kLingering || dialled();
                               Bytes bytes(incoming_.data(), wanted ? size : 0);
                               while (Message message = reader_.take(bytes)) {
                                 count_packets_read();
                                 room = reader_.took_note() ? owner_->noted(*this, Note::decode(*message))
                                                            : owner_->received(std::move(message));
                               }
                             } catch (const Error& error) {
                               close(error);
                             }
                             if (room || state_ == State::kLingering) read();
                           }));
}

void TlsConnection::write() {
  if (writing_ || state_ == State::kOpening || closed()) return;
  outgoing_.clear();
  owner_->fill(*this, outgoing_);
  if (outgoing_.empty()) {
    ErrorCode already_reset;
    if (state_ == State::kLingering && !keeps_no_queue_)
      std::ignore = tcp_.shutdown(Tcp::socket::shutdown_send, already_reset);
    return;
  }
  writing_ = true;
  update_key_if_due();
  asio::async_write(*stream_, asio::buffer(outgoing_), [self = shared_from_this()](ErrorCode error, size_t) {
    self->count_wire_bytes();
    // The read fails too, but only after the peer's last words.
    if (error || self->closed()) return;
    if (std::exchange(self->corked_, false)) cork(self->socket(), false);
    if (!self->keeps_no_queue_) return self->written();
    self->tcp_.async_wait(Tcp::socket::wait_write, [self](ErrorCode failure) {
      if (!failure && !self->closed()) self->written();
    });
  });
}

void TlsConnection::written() {
  if (const Instant now = std::chrono::steady_clock::now(); meter_ && now >= next_reading_) {
    next_reading_ = now + kReadingInterval;
    const TcpReading reading = read_tcp();
    meter_->add(std::exchange(metered_reading_, reading), reading, congestion_control_);
  }
  writing_ = false;
  write();
}

// OpenSSL never does this by itself. The update goes out ahead of the next record, and the peer sees to its
// own.
void TlsConnection::update_key_if_due() {
  const Instant now = std::chrono::steady_clock::now();
  const TlsOptions& options = context_.options;
  if (wire_bytes_.sent - sent_before_key_ < options.key_bytes && now - key_made_ < options.key_life) return;
  // It refuses while a message of the peer's is half read, and is then asked again.
  if (SSL_key_update(stream_->native_handle(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return;
  key_made_ = now;
  sent_before_key_ = wire_bytes_.sent;
}

// Closing a socket with unread bytes resets it, and the peer may then never see what was sent last.
void TlsConnection::linger() {
  const Error reason(Code::kIo, "closed at this end");
  if (state_ != State::kOpen) return close(reason);
  state_ = State::kLingering;
  close_after(kLingerTime, reason);
  write();
  read();
}

void TlsConnection::reset() {
  ErrorCode already_closed;
  std::ignore = tcp_.set_option(Tcp::socket::linger(true, 0), already_closed);
  close(Error(Code::kIo, "closed at this end"));
}

void TlsConnection::close(const Error& reason) {
  if (state_ == State::kOpening && connected_at_) patience_->note(*handshake_time());
  if (std::exchange(state_, State::kClosed) == State::kClosed) return;
  deadline_.cancel();
  if (race_) std::exchange(race_, {})->end();
  if (dialled()) context_.dialled.count_last(socket(), counted_packets_);
  place_.reset();
  reader_ = {};
  if (const auto owner = std::exchange(owner_, {})) owner->closed(*this, reason);
  ErrorCode ignored;
  std::ignore = tcp_.close(ignored);
  if (const auto done = std::exchange(handshake_done_, {})) done(reason);
}

// A record can take a thin link seconds, so its bytes count whenever TLS has to wait for more of them.
void TlsConnection::set_meter(std::shared_ptr<LinkMeter> meter) {
  meter_ = std::move(meter);
  BIO* incoming = SSL_get_rbio(stream_->native_handle());
  BIO_set_callback_arg(incoming, reinterpret_cast<char*>(this));
  BIO_set_callback_ex(incoming,
                      [](BIO* bio, int operation, const char* /*data*/, size_t /*size*/, int /*number*/,
                         long /*other*/, int result, size_t* /*done*/) -> long {
                        if (operation == (BIO_CB_READ | BIO_CB_RETURN) && result <= 0)
                          reinterpret_cast<TlsConnection*>(BIO_get_callback_arg(bio))->count_wire_bytes();
                        return result;
                      });
}

void TlsConnection::count_wire_bytes() {
  if (!stream_) return;
  SSL* tls = stream_->native_handle();
  const WireBytes now{BIO_number_written(SSL_get_wbio(tls)), BIO_number_read(SSL_get_rbio(tls))};
  context_.bytes_sent += now.sent - wire_bytes_.sent;
  context_.bytes_received += now.received - wire_bytes_.received;
  wire_bytes_ = now;
  if (const Instant time = Instant::clock::now(); dialled() && time >= next_packet_count_) {
    next_packet_count_ = time + kPacketCountInterval;
    context_.dialled.count(socket(), counted_packets_);
  }
  if (!meter_) return;
  meter_->add({now.sent - metered_bytes_.sent, now.received - metered_bytes_.received});
  metered_bytes_ = now;
}

// Before a message is handed on, since a budget gives new credit for each byte of it. The kernel's count
// includes what is yet to be read, so in a long burst one serves for many messages.
void TlsConnection::count_packets_read() {
  if (dialled() && wire_bytes_.received > counted_packets_.payload_received)
    context_.dialled.count(socket(), counted_packets_);
}

Error TlsConnection::explain(const char* action, const ErrorCode& error) {
  if (error == asio::error::eof || error == asio::ssl::error::stream_truncated) {
    return {Code::kIo, "the peer closed the link"};
  }
  if (error.category() != asio::error::get_ssl_category()) {
    return {Code::kIo, fmt::format("cannot {}: {}", action, error.message())};
  }
  const auto code = static_cast<unsigned>(error.value());
  const long verdict = SSL_get_verify_result(stream_->native_handle());
  if (is_own_failure(code) || verdict == X509_V_ERR_OUT_OF_MEM || verdict == X509_V_ERR_UNSPECIFIED)
    return {Code::kIo, own_failure(openssl_reason(code))};
  if (ERR_GET_REASON(code) == SSL_R_TLSV1_ALERT_INTERNAL_ERROR)
    return {Code::kIo, "OpenSSL fails on the peer's machine"};
  if (verdict != X509_V_OK || is_about_tokens(ERR_GET_REASON(code))) {
    return {Code::kNoAuth,
            "the two ends do not hold tokens of the same database: check the address and the token file"};
  }
  // The answer to a certificate with an extension that the peer does not know.
  if (ERR_GET_REASON(code) == SSL_R_SSLV3_ALERT_CERTIFICATE_UNKNOWN)
    return {Code::kCorrupt,
            "the peer does not know this kind of token: its release is older than 0.5.0, so upgrade it"};
  if (state_ != State::kOpening)
    return {Code::kCorrupt, fmt::format("the link is garbled: {}", error.message())};
  return {Code::kCorrupt, fmt::format("the peer does not speak the fleet's TLS ({}): check that the address "
                                      "is a fleet address, not a client one",
                                      error.message())};
}

}  // namespace tidemark
