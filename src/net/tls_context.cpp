#include "net/tls_context.h"

#include "fleet/network.h"
#include "history/certificate.h"

namespace tidemark {
namespace {

// ALPN lists: each name follows its length. A node of protocol 1 offers none and ignores the offer.
constexpr Bytes kLinkNames = "\x0atidemark/3\x0atidemark/2";
constexpr Bytes kSideName = "\x0ftidemark/2/side";

const unsigned char* list_of(Bytes names) { return reinterpret_cast<const unsigned char*>(names.data()); }

Bytes agreed_name(const SSL* tls) {
  const unsigned char* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(tls, &name, &size);
  return {reinterpret_cast<const char*>(name), size};
}

int choose_protocol(SSL* /*tls*/, const unsigned char** chosen, unsigned char* chosen_size,
                    const unsigned char* offered, unsigned offered_size, void* /*argument*/) {
  static const std::string known = std::string(kLinkNames).append(kSideName);
  unsigned char* match = nullptr;
  if (SSL_select_next_proto(&match, chosen_size, list_of(known), known.size(), offered, offered_size) !=
      OPENSSL_NPN_NEGOTIATED) {
    return SSL_TLSEXT_ERR_NOACK;
  }
  *chosen = match;
  return SSL_TLSEXT_ERR_OK;
}

}  // namespace

Owned<SSL_CTX, SSL_CTX_free> make_tls_context(const Token& token) {
  const TokenParts parts = TokenParts::parse(token.text());
  Owned<SSL_CTX, SSL_CTX_free> owned(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owned.get();
  // The database's key is the only authority, and a ship's clock may be years off.
  TIDEMARK_CHECK(X509_STORE_add_cert(SSL_CTX_get_cert_store(context), parts.authority.get()) == 1 &&
                 X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_NO_CHECK_TIME) == 1);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_verify_depth(context, 0);
  // The peer has the authority's certificate already. With no resumption, every link proves a token afresh.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  constexpr long kLongestCertificates = 4096;
  SSL_CTX_set_max_cert_list(context, kLongestCertificates);
  TIDEMARK_CHECK(SSL_CTX_set_num_tickets(context, 0) == 1 &&
                 SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                 SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256") ==
                     1 &&
                 SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
                 SSL_CTX_set1_sigalgs_list(context, "ed25519") == 1 &&
                 SSL_CTX_use_certificate(context, parts.certificate.get()) == 1 &&
                 SSL_CTX_use_PrivateKey(context, parts.key.get()) == 1);
  TIDEMARK_CHECK(SSL_CTX_set_alpn_protos(context, list_of(kLinkNames), kLinkNames.size()) == 0);
  SSL_CTX_set_alpn_select_cb(context, choose_protocol, nullptr);
  return owned;
}

unsigned agreed_protocol(const SSL* tls) {
  const Bytes name = agreed_name(tls);
  return name.empty() ? 1 : name == "tidemark/3" ? 3 : 2;
}

void offer_as_side(SSL* tls) {
  TIDEMARK_CHECK(SSL_set_alpn_protos(tls, list_of(kSideName), kSideName.size()) == 0);
}

bool agreed_on_side(const SSL* tls) { return agreed_name(tls) == kSideName.substr(1); }

}  // namespace tidemark
