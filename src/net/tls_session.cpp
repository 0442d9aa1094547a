#include "net/tls_session.h"

#include <openssl/err.h>

namespace tidemark {
namespace {

constexpr uint64_t kSessionKeyBytes = uint64_t{256} << 20;

class TlsSession final : public SecureSession {
 public:
  TlsSession(SSL_CTX* context, bool dials) : tls_(make_tls_session(context)) {
    SSL_set_bio(tls_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    require_openssl(SSL_get_rbio(tls_.get()) != nullptr && SSL_get_wbio(tls_.get()) != nullptr,
                    "open a tunnel");
    SSL_set_mode(tls_.get(), SSL_MODE_RELEASE_BUFFERS);
    if (!dials) {
      SSL_set_accept_state(tls_.get());
      return;
    }
    offer_as_tunnel(tls_.get());
    SSL_set_connect_state(tls_.get());
    shake_hands();
  }

  void receive(Bytes encrypted, std::string& plain) override {
    size_t size = 0;
    require_openssl(encrypted.empty() || BIO_write_ex(SSL_get_rbio(tls_.get()), encrypted.data(),
                                                      encrypted.size(), &size) == 1,
                    "read a tunnel");
    if (!peer_) shake_hands();
    if (!peer_) return;
    std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;  // NOLINT(*-member-init): only what is filled is read
    while (SSL_read_ex(tls_.get(), record.data(), record.size(), &size) == 1)
      plain.append(record.data(), size);
    require_only_starved(0);
  }

  std::string send(Bytes plain) override {
    size_t size = 0;
    // It refuses while a message of the peer's is half read, and is then asked again.
    if (sent_with_key_ > kSessionKeyBytes && SSL_key_update(tls_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1)
      sent_with_key_ = 0;
    ERR_clear_error();
    require_openssl(plain.empty() || SSL_write_ex(tls_.get(), plain.data(), plain.size(), &size) == 1,
                    "write to a tunnel");
    BIO* output = SSL_get_wbio(tls_.get());
    std::string encrypted(BIO_ctrl_pending(output), '\0');
    if (!encrypted.empty()) BIO_read_ex(output, encrypted.data(), encrypted.size(), &size);
    sent_with_key_ += encrypted.size();
    return encrypted;
  }

  [[nodiscard]] const std::optional<Identity>& peer() const override { return peer_; }

 private:
  void shake_hands() {
    const int result = SSL_do_handshake(tls_.get());
    if (result != 1) return require_only_starved(result);
    // Or a relay could join a follower's dial to a tunnel, or its tunnel to a fleet address.
    if (!agreed_on_tunnel(tls_.get())) fail(Code::kCorrupt, "the peer's handshake was not for a tunnel");
    peer_ = peer_identity(tls_.get());
  }

  void require_only_starved(int result) {
    if (SSL_get_error(tls_.get(), result) == SSL_ERROR_WANT_READ) return;
    fail(Code::kCorrupt, "the tunnel is garbled: {}", openssl_reason(take_openssl_error()));
  }

  const Owned<SSL, SSL_free> tls_;
  std::optional<Identity> peer_;
  uint64_t sent_with_key_ = 0;
};

}  // namespace

std::unique_ptr<SecureSession> make_secure_session(SSL_CTX* context, bool dials) {
  return std::make_unique<TlsSession>(context, dials);
}

}  // namespace tidemark
