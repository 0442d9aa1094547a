#include "server/socket_stream.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "history/openssl.h"
#include "server/connection.h"
#include "server/listener.h"

namespace tidemark::server {
namespace {

Stream::Moved socket_result(ssize_t result, Stream::Stop if_blocked) {
  if (result > 0) return {static_cast<size_t>(result)};
  if (result == 0) return {0, Stream::Stop::kEnded};
  return {0, errno == EAGAIN || errno == EINTR ? if_blocked : Stream::Stop::kBroken};
}

void report_now_and_then(unsigned long code) {
  static std::atomic<int64_t> last_minute = -1;
  const int64_t minute = std::chrono::steady_clock::now().time_since_epoch() / std::chrono::minutes(1);
  if (last_minute.exchange(minute) != minute)
    spdlog::error("dropped a client: {}", describe_openssl_error(code));
}

}  // namespace

void SocketStream::FreeTls::operator()(ssl_st* tls) const { SSL_free(tls); }

SocketStream::SocketStream(Descriptor socket, const TlsContext& tls) : socket_(std::move(socket)) {
  if (!tls) return;
  tls_.reset(SSL_new(tls.get()));
  require_openssl(tls_ && SSL_set_fd(tls_.get(), fd()) == 1, "use TLS");
  SSL_set_accept_state(tls_.get());
}

void SocketStream::watch(Loop& loop, Connection& connection, Interest interest) {
  poller_ = &loop.poller();
  poller_->add(fd(), connection, interest);
}

void SocketStream::change_interest(Connection& connection, Interest interest) {
  poller_->change(fd(), connection, interest);
}

std::string SocketStream::peer() const { return peer_address(fd()); }

Stream::Moved SocketStream::read(std::span<char> into) {
  if (!tls_) return socket_result(::recv(fd(), into.data(), into.size(), 0), Stop::kNeedsRead);
  size_t total = 0;
  for (size_t got = 0; total < into.size(); total += got) {
    if (SSL_read_ex(tls_.get(), &into[total], into.size() - total, &got) != 1) return {total, tls_stop()};
    // A short record is the end of what the peer wrote at once; if not, the socket stays readable.
    if (got < SSL3_RT_MAX_PLAIN_LENGTH) return {total + got};
  }
  return {total};
}

Stream::Moved SocketStream::write(Bytes bytes) {
  if (!tls_) return socket_result(::send(fd(), bytes.data(), bytes.size(), MSG_NOSIGNAL), Stop::kNeedsWrite);
  size_t total = 0;
  for (size_t put = 0; total < bytes.size(); total += put) {
    if (SSL_write_ex(tls_.get(), &bytes[total], bytes.size() - total, &put) != 1) return {total, tls_stop()};
  }
  return {total};
}

Stream::Stop SocketStream::tls_stop() const {
  const int error = SSL_get_error(tls_.get(), 0);
  if (error == SSL_ERROR_WANT_READ) return Stop::kNeedsRead;
  if (error == SSL_ERROR_WANT_WRITE) return Stop::kNeedsWrite;
  // The queue is the thread's, and would be blamed on its next connection.
  const unsigned long code = take_openssl_error();
  const int reason = ERR_GET_REASON(code);
  if (is_own_failure(code)) report_now_and_then(code);
  if (error == SSL_ERROR_ZERO_RETURN) return Stop::kEnded;
  const bool plain_text = reason == SSL_R_WRONG_VERSION_NUMBER || reason == SSL_R_HTTP_REQUEST;
  return plain_text && SSL_get_current_cipher(tls_.get()) == nullptr ? Stop::kNotTls : Stop::kBroken;
}

bool SocketStream::has_buffered() const { return tls_ && SSL_pending(tls_.get()) > 0; }

bool SocketStream::in_handshake() const { return tls_ && SSL_is_init_finished(tls_.get()) != 1; }

std::string SocketStream::origin() const {
  sockaddr_in6 peer{};
  socklen_t size = sizeof peer;
  if (getpeername(fd(), reinterpret_cast<sockaddr*>(&peer), &size) != 0) return {};
  Bytes address = bytes_of(peer.sin6_addr);
  if (peer.sin6_family == AF_INET) {
    address = bytes_of(reinterpret_cast<const sockaddr_in&>(peer).sin_addr);
  } else if (IN6_IS_ADDR_V4MAPPED(&peer.sin6_addr)) {
    address.remove_prefix(sizeof(in6_addr) - sizeof(in_addr));
  } else {
    return std::string(address.substr(0, sizeof(in6_addr) / 2));  // one machine can use a whole /64
  }
  // Any local program can use all of 127/8. The usual address stays apart from the rest.
  const bool unusual_loopback = address[0] == IN_LOOPBACKNET && address != Bytes("\x7f\0\0\1", 4);
  return std::string(unusual_loopback ? address.substr(0, 1) : address);
}

size_t SocketStream::queued_bytes() const {
  int bytes = 0;
  checked(ioctl(fd(), SIOCOUTQ, &bytes), "look at a socket's queue");
  return static_cast<size_t>(bytes);
}

void SocketStream::hold_for_end() const {
  const int on = 1;
  checked(setsockopt(fd(), IPPROTO_TCP, TCP_CORK, &on, sizeof on), "hold back a socket's last bytes");
}

void SocketStream::end_writing() {
  if (tls_) {
    SSL_shutdown(tls_.get());
    ERR_clear_error();
    drop_tls();
  }
  ::shutdown(fd(), SHUT_WR);
}

void SocketStream::close() {
  if (poller_ != nullptr) poller_->remove(fd());
  tls_.reset();
  socket_ = Descriptor();
}

}  // namespace tidemark::server
