#include "client/client_socket.h"

#include <fmt/chrono.h>
#include <openssl/bio.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <cerrno>
#include <csignal>
#include <optional>

#include "history/openssl.h"
#include "net/address_order.h"
#include "net/connect_race.h"
#include "net/lookup.h"

namespace tidemark {
namespace {

constexpr Duration kGlance = std::chrono::milliseconds(25);
constexpr Duration kKnockAgain = std::chrono::seconds(1);

std::string failure_reason() {
  const unsigned long code = take_openssl_error();
  return code != 0 ? describe_openssl_error(code) : "the node closed the connection";
}

std::string handshake_failure(BIO* chain) {
  SSL* session = nullptr;
  BIO_get_ssl(chain, &session);
  const long verdict = SSL_get_verify_result(session);
  const Bytes words = X509_verify_cert_error_string(verdict);
  switch (verdict) {
    case X509_V_OK:
      return failure_reason();
    case X509_V_ERR_CERT_NOT_YET_VALID:
    case X509_V_ERR_CERT_HAS_EXPIRED:
      return fmt::format("{}: {}, by this machine's clock, which says {:%FT%TZ}", failure_reason(), words,
                         fmt::gmtime(std::time(nullptr)));
    case X509_V_ERR_CA_KEY_TOO_SMALL:
    case X509_V_ERR_CA_MD_TOO_WEAK:
    case X509_V_ERR_EE_KEY_TOO_SMALL:
    case X509_V_ERR_OUT_OF_MEM:
      return fmt::format("{}: {}", failure_reason(), own_failure(words));
    default:
      return fmt::format("{}: {}", failure_reason(), words);
  }
}

// Calls `glance` until it returns true.
void await(const std::string& address, const ClientOptions& options, const std::function<bool()>& glance) {
  for (const Instant began = Instant::clock::now(); !glance();) {
    if (options.while_connecting) options.while_connecting();
    if (Instant::clock::now() - began >= options.timeout)
      throw ConnectionError(Code::kTimeout, "cannot connect to {}: no answer in {} ms", address,
                            options.timeout.count());
  }
}

std::vector<Tcp::endpoint> look_up(const std::string& address, const ClientOptions& options) {
  const Lookup lookup(Address::parse(address));
  while (true) {
    try {
      if (auto endpoints = lookup.wait(kGlance); !endpoints.empty()) return endpoints;
    } catch (const Error& error) {
      throw ConnectionError(error.code(), "cannot connect to {}: {}", address, error.what());
    }
    if (options.while_connecting) options.while_connecting();
  }
}

}  // namespace

// The socket does not block.
BIO* ClientSocket::connect(const ClientOptions& options) {
  std::vector<Tcp::endpoint> endpoints = look_up(address_, options);
  if (options.order != nullptr) options.order->arrange(endpoints);
  asio::io_context io;
  boost::system::error_code error;
  std::optional<Tcp::socket> socket;
  const auto knock = [&] {
    return ConnectRace::start(io.get_executor(), endpoints, [&](const auto& result, Tcp::socket winner) {
      error = result;
      socket = std::move(winner);
      io.stop();
    });
  };
  // The kernel tries the first ever more rarely, so it would find out late that a link has come back.
  const auto first = knock();
  std::shared_ptr<ConnectRace> latest;
  await(address_, options, [&, next = Instant::clock::now() + 2 * kKnockAgain]() mutable {
    if (Instant::clock::now() >= next) {
      latest = knock();
      next = Instant::clock::now() + kKnockAgain;
    }
    io.run_for(kGlance);
    return socket.has_value();
  });
  if (error) throw ConnectionError(Code::kIo, "cannot connect to {}: {}", address_, error.message());
  if (options.order != nullptr) {
    const Tcp::endpoint winner = socket->remote_endpoint(error);
    options.order->put_last(winner);
    restore_address_ = [order = options.order, winner] { order->restore(winner); };
  }
  socket->non_blocking(true);
  socket->set_option(Tcp::no_delay(true));
  socket->set_option(Tcp::socket::keep_alive(true));
  BIO* bio = BIO_new_socket(socket->native_handle(), BIO_CLOSE);
  require_openssl(bio != nullptr, "connect");
  socket->release();
  return bio;
}

void ClientSocket::FreeChain::operator()(BIO* chain) const { BIO_free_all(chain); }

ClientSocket::ClientSocket(std::string address, const ClientOptions& options)
    : address_(std::move(address)), chain_(connect(options)), hint_(options.hint) {
  // OpenSSL writes to sockets without MSG_NOSIGNAL.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  ERR_clear_error();
  if (options.tls || !options.tls_ca_file.empty()) start_tls(options);
}

void ClientSocket::start_tls(const ClientOptions& options) {
  const Owned<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_client_method()));
  require_openssl(context && SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION) == 1, "use TLS");
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_mode(context.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  // Or OpenSSL would wait for a key's passphrase on standard input.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return 0; });
  if (options.tls_ca_file.empty()) {
    SSL_CTX_set_default_verify_paths(context.get());
  } else if (SSL_CTX_load_verify_file(context.get(), options.tls_ca_file.c_str()) != 1) {
    fail(Code::kInvalid, "cannot read certificates from {}: {}", options.tls_ca_file, failure_reason());
  } else {
    // Or only a root could be the authority.
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context.get()), X509_V_FLAG_PARTIAL_CHAIN);
  }
  if (!options.tls_cert_file.empty() &&
      (SSL_CTX_use_certificate_chain_file(context.get(), options.tls_cert_file.c_str()) != 1 ||
       SSL_CTX_use_PrivateKey_file(context.get(), options.tls_key_file.c_str(), SSL_FILETYPE_PEM) != 1)) {
    fail(Code::kInvalid, "cannot use {} with {}: {}", options.tls_cert_file, options.tls_key_file,
         failure_reason());
  }

  const std::string host = Address::parse(address_).host;
  BIO* filter = BIO_new_ssl(context.get(), /*client=*/1);
  require_openssl(filter != nullptr, "use TLS");
  chain_.reset(BIO_push(filter, chain_.release()));
  SSL* session = nullptr;
  BIO_get_ssl(filter, &session);
  // An IP address must not be sent as a server name.
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) != 1) {
    require_openssl(
        SSL_set1_host(session, host.c_str()) == 1 && SSL_set_tlsext_host_name(session, host.c_str()) == 1,
        "use TLS");
  }
  ERR_clear_error();
  finish_connecting(options);
}

void ClientSocket::finish_connecting(const ClientOptions& options) {
  await(address_, options, [this] {
    if (BIO_do_handshake(chain_.get()) > 0) return true;
    if (!BIO_should_retry(chain_.get()))
      throw ConnectionError(Code::kIo, "cannot connect to {}: {}", address_, handshake_failure(chain_.get()));
    wait(!BIO_should_read(chain_.get()), kGlance);
    return false;
  });
  ERR_clear_error();
}

size_t ClientSocket::moved_or_zero(int result, size_t moved) {
  if (result == 1) return moved;
  if (BIO_should_retry(chain_.get())) return 0;
  throw ConnectionError(Code::kIo, "lost the connection to {}: {}{}{}", address_, failure_reason(),
                        hint_.empty() ? "" : ". ", hint_);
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
