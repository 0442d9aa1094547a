#include "client/client_socket.h"

#include <openssl/bio.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <cerrno>
#include <csignal>
#include <optional>
#include <system_error>

#include "io/address.h"
#include "net/connect_race.h"

namespace tidemark {
namespace {

// The first queued error is the cause; later ones only say which calls passed it on.
std::string failure_reason() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "the node closed the connection";
}

// Returns a descriptor that does not block.
int connect_to(const std::string& address, std::chrono::milliseconds timeout) {
  const Address parsed = Address::parse(address);
  asio::io_context io;
  boost::system::error_code error;
  const auto endpoints = Tcp::resolver(io).resolve(parsed.host, std::to_string(parsed.port),
                                                   Tcp::resolver::numeric_service, error);
  if (error) fail(Code::kIo, "cannot connect to {}: unknown host or port", address);
  std::optional<Tcp::socket> socket;
  const auto race = ConnectRace::start(io.get_executor(), {endpoints.begin(), endpoints.end()},
                                       [&](const auto& result, Tcp::socket winner) {
                                         error = result;
                                         socket = std::move(winner);
                                       });
  io.run_for(timeout);
  if (!socket) fail(Code::kTimeout, "cannot connect to {}: no answer in {} ms", address, timeout.count());
  if (error) fail(Code::kIo, "cannot connect to {}: {}", address, error.message());
  socket->non_blocking(true);
  socket->set_option(Tcp::no_delay(true));
  socket->set_option(Tcp::socket::keep_alive(true));
  return socket->release();
}

}  // namespace

void ClientSocket::FreeChain::operator()(BIO* chain) const { BIO_free_all(chain); }

ClientSocket::ClientSocket(std::string address, const ClientOptions& options)
    : address_(std::move(address)),
      chain_(BIO_new_socket(connect_to(address_, options.timeout), BIO_CLOSE)),
      hint_(options.hint) {
  // OpenSSL writes to sockets without MSG_NOSIGNAL.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  ERR_clear_error();
  if (options.tls || !options.tls_ca_file.empty()) start_tls(options);
}

void ClientSocket::start_tls(const ClientOptions& options) {
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_client_method()),
                                                                  SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_mode(context.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  if (options.tls_ca_file.empty()) {
    SSL_CTX_set_default_verify_paths(context.get());
  } else if (SSL_CTX_load_verify_file(context.get(), options.tls_ca_file.c_str()) != 1) {
    fail(Code::kInvalid, "cannot read certificates from {}: {}", options.tls_ca_file, failure_reason());
  }
  if (!options.tls_cert_file.empty() &&
      (SSL_CTX_use_certificate_chain_file(context.get(), options.tls_cert_file.c_str()) != 1 ||
       SSL_CTX_use_PrivateKey_file(context.get(), options.tls_key_file.c_str(), SSL_FILETYPE_PEM) != 1)) {
    fail(Code::kInvalid, "cannot use {} with {}: {}", options.tls_cert_file, options.tls_key_file,
         failure_reason());
  }

  const std::string host = Address::parse(address_).host;
  BIO* filter = BIO_new_ssl(context.get(), /*client=*/1);
  SSL* session = nullptr;
  BIO_get_ssl(filter, &session);
  // An IP address must not be sent as a server name.
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) != 1) {
    TIDEMARK_CHECK(SSL_set1_host(session, host.c_str()) == 1 &&
                   SSL_set_tlsext_host_name(session, host.c_str()) == 1);
  }
  ERR_clear_error();
  chain_.reset(BIO_push(filter, chain_.release()));
  finish_connecting(options.timeout);
}

void ClientSocket::finish_connecting(std::chrono::milliseconds timeout) {
  while (BIO_do_handshake(chain_.get()) <= 0) {
    if (!BIO_should_retry(chain_.get()))
      fail(Code::kIo, "cannot connect to {}: {}", address_, failure_reason());
    if (!wait(!BIO_should_read(chain_.get()), timeout)) {
      fail(Code::kTimeout, "cannot connect to {}: no answer in {} ms", address_, timeout.count());
    }
  }
  ERR_clear_error();
}

size_t ClientSocket::moved_or_zero(int result, size_t moved) {
  if (result == 1) return moved;
  if (BIO_should_retry(chain_.get())) return 0;
  fail(Code::kIo, "lost the connection to {}: {}{}{}", address_, failure_reason(), hint_.empty() ? "" : ". ",
       hint_);
}

size_t ClientSocket::write_some(Bytes bytes) {
  size_t moved = 0;
  const int result = BIO_write_ex(chain_.get(), bytes.data(), bytes.size(), &moved);
  return moved_or_zero(result, moved);
}

size_t ClientSocket::read_some(std::span<char> into) {
  size_t moved = 0;
  const int result = BIO_read_ex(chain_.get(), into.data(), into.size(), &moved);
  if (moved > 0) hint_ = {};
  return moved_or_zero(result, moved);
}

int ClientSocket::descriptor() const { return static_cast<int>(BIO_get_fd(chain_.get(), nullptr)); }

bool ClientSocket::wait(bool to_write, std::chrono::nanoseconds limit) {
  pollfd socket{.fd = descriptor(), .events = static_cast<short>(to_write ? POLLIN | POLLOUT : POLLIN)};
  const auto seconds = std::chrono::floor<std::chrono::seconds>(limit);
  const timespec time{.tv_sec = seconds.count(), .tv_nsec = (limit - seconds).count()};
  int ready = 0;
  while ((ready = ppoll(&socket, 1, &time, nullptr)) < 0 && errno == EINTR) {
  }
  return ready != 0;
}

}  // namespace tidemark
