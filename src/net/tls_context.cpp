#include "net/tls_context.h"

#include "history/certificate.h"

namespace tidemark {
namespace {

// ALPN lists, best first: each name follows its length. Releases 0.3.0 and 0.4.0 know the last, and without
// it would report that this node is the outdated one.
constexpr Bytes kLinkNames = "\x0atidemark/6\x0atidemark/5\x0atidemark/3";
constexpr Bytes kSideName = "\x0ftidemark/2/side";
constexpr Bytes kTunnelName = "\x11tidemark/6/tunnel";

const unsigned char* list_of(Bytes names) { return reinterpret_cast<const unsigned char*>(names.data()); }

Bytes agreed_name(const SSL* tls) {
  const unsigned char* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(tls, &name, &size);
  return {reinterpret_cast<const char*>(name), size};
}

int choose_protocol(SSL* /*tls*/, const unsigned char** chosen, unsigned char* chosen_size,
                    const unsigned char* offered, unsigned offered_size, void* /*argument*/) {
  static const std::string known = std::string(kLinkNames).append(kSideName).append(kTunnelName);
  unsigned char* match = nullptr;
  if (SSL_select_next_proto(&match, chosen_size, list_of(known), known.size(), offered, offered_size) !=
      OPENSSL_NPN_NEGOTIATED) {
    return SSL_TLSEXT_ERR_NOACK;
  }
  *chosen = match;
  return SSL_TLSEXT_ERR_OK;
}

// The fleet's protocol has no choices, so the defaults of the host's configuration do not apply.
bool fix_algorithms(SSL_CTX* context) {
  constexpr int kLevelOf128Bits = 3;
  SSL_CTX_set_security_level(context, kLevelOf128Bits);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT | SSL_OP_NO_TLSv1_3);
  return SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256") == 1 &&
         SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
         SSL_CTX_set1_sigalgs_list(context, "ed25519") == 1 &&
         SSL_CTX_set1_client_sigalgs_list(context, "ed25519") == 1;
}

// OpenSSL then goes on with its other checks, the signature among them.
// A token from before the first rotation has a root's certificate that allows no signing key below it.
int allow_slices_and_signing_keys(int verified, X509_STORE_CTX* check) {
  if (verified == 1) return 1;
  const int error = X509_STORE_CTX_get_error(check);
  const bool is_slice = error == X509_V_ERR_UNHANDLED_CRITICAL_EXTENSION &&
                        is_limited_only_by_slice(X509_STORE_CTX_get_current_cert(check));
  if (!is_slice && error != X509_V_ERR_PATH_LENGTH_EXCEEDED) return 0;
  X509_STORE_CTX_set_error(check, X509_V_OK);
  return 1;
}

// If this fails, no peer is to blame.
bool shakes_hands_with_itself(SSL_CTX* context) {
  const Owned<SSL, SSL_free> near(SSL_new(context));
  const Owned<SSL, SSL_free> far(SSL_new(context));
  BIO* near_end = nullptr;
  BIO* far_end = nullptr;
  if (!near || !far || BIO_new_bio_pair(&near_end, 0, &far_end, 0) != 1) return false;
  SSL_set_bio(near.get(), near_end, near_end);
  SSL_set_bio(far.get(), far_end, far_end);
  SSL_connect(near.get());
  SSL_accept(far.get());
  return SSL_connect(near.get()) == 1 && SSL_accept(far.get()) == 1;
}

Owned<SSL_CTX, SSL_CTX_free> try_tls_context(const TokenParts& parts) {
  Owned<SSL_CTX, SSL_CTX_free> owned(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owned.get();
  // The root is the only authority, and a ship's clock may be years off.
  if (!owned || SSL_CTX_set0_verify_cert_store(context, nullptr) != 1 ||
      X509_STORE_add_cert(SSL_CTX_get_cert_store(context), parts.authority.get()) != 1 ||
      X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_NO_CHECK_TIME) != 1)
    return nullptr;
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                     allow_slices_and_signing_keys);
  SSL_CTX_set_verify_depth(context, 1);
  // The peer has the authority's certificate already. With no resumption, every link proves a token afresh.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  constexpr long kLongestCertificates = 4096;
  SSL_CTX_set_max_cert_list(context, kLongestCertificates);
  SSL_CTX_set_alpn_select_cb(context, choose_protocol, nullptr);
  const bool works = fix_algorithms(context) && SSL_CTX_set_num_tickets(context, 0) == 1 &&
                     SSL_CTX_use_certificate(context, parts.certificate.get()) == 1 &&
                     (!parts.issuer || SSL_CTX_add1_chain_cert(context, parts.issuer.get()) == 1) &&
                     SSL_CTX_use_PrivateKey(context, parts.key.get()) == 1 &&
                     SSL_CTX_set_alpn_protos(context, list_of(kLinkNames), kLinkNames.size()) == 0 &&
                     shakes_hands_with_itself(context);
  return works ? std::move(owned) : nullptr;
}

}  // namespace

Owned<SSL_CTX, SSL_CTX_free> make_tls_context(const Token& token) {
  static OpensslWork work("use TLS 1.3 with X25519 and Ed25519, as fleet links do");
  const TokenParts parts = TokenParts::parse(token.text());
  return work.make([&] { return try_tls_context(parts); });
}

Owned<SSL, SSL_free> make_tls_session(SSL_CTX* context) {
  static OpensslWork work("begin a TLS connection");
  return Owned<SSL, SSL_free>(work.make([&] { return SSL_new(context); }));
}

Identity peer_identity(const SSL* tls) {
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(tls);
  const int last = sk_X509_num(chain) - 1;
  const auto key_at = [&](int place) { return public_key_of(X509_get0_pubkey(sk_X509_value(chain, place))); };
  return identity_of(sk_X509_value(chain, 0), key_at(std::min(1, last)), key_at(last));
}

PeerRelease peer_release(const SSL* tls) {
  const Bytes name = agreed_name(tls);
  if (name == "tidemark/6") return PeerRelease::kCurrent;
  return name == "tidemark/5" ? PeerRelease::k0_5 : PeerRelease::kOutdated;
}

void offer_as_side(SSL* tls) {
  static OpensslWork work("begin a side connection");
  work.insist([&] { return SSL_set_alpn_protos(tls, list_of(kSideName), kSideName.size()) == 0; });
}

bool agreed_on_side(const SSL* tls) { return agreed_name(tls) == kSideName.substr(1); }

void offer_as_tunnel(SSL* tls) {
  require_openssl(SSL_set_alpn_protos(tls, list_of(kTunnelName), kTunnelName.size()) == 0, "open a tunnel");
}

bool agreed_on_tunnel(const SSL* tls) { return agreed_name(tls) == kTunnelName.substr(1); }

}  // namespace tidemark
