// Keys and tokens as X.509 and PEM, so that OpenSSL's own TLS handshake can prove them.
#pragma once

#include <openssl/x509.h>

#include "history/ed25519.h"
#include "history/key_ring.h"
#include "history/openssl.h"

namespace tidemark {

using OwnedCertificate = Owned<X509, X509_free>;

OwnedKey key_from_secret(const ed25519::Key& secret);
// These two throw kInvalid for a key of another scheme.
ed25519::Key secret_of(const EVP_PKEY* key);
PublicKey public_key_of(const EVP_PKEY* key);

std::string to_pem(const EVP_PKEY* key);
std::string to_pem(const X509* certificate);
// Null if the text has no whole, unencrypted private key.
OwnedKey key_from_pem(Bytes text);
std::string to_pem(const KeyList& list);
// Throws kInvalid unless the text has a sound one.
KeyListPtr list_from_pem(Bytes text);
// Nothing unless the text has a certificate that the ring admits.
std::optional<Identity> identity_in_pem(Bytes text, const KeyRing& keys);

// Signed by itself, and the same every time for one key.
OwnedCertificate authority_certificate(EVP_PKEY* authority);
// The root's for a signing key, which can sign only tokens.
OwnedCertificate signing_certificate(uint64_t number, EVP_PKEY* key, EVP_PKEY* root);
// It cannot sign other certificates. A slice goes in a critical extension, so that a release which would
// send its holder everything refuses the certificate. Write prefixes go in one that is not critical: a
// release that does not know it lets nobody write, and can still feed the holder.
OwnedCertificate token_certificate(std::string_view name, uint64_t id, EVP_PKEY* holder, EVP_PKEY* authority,
                                   const Slice* slice = nullptr,
                                   std::span<const std::string> write_prefixes = {},
                                   const X509* issuer = nullptr);
// Whether it names a slice, and has no other critical extension that OpenSSL does not know.
bool is_limited_only_by_slice(const X509* certificate);
// That issuer must have signed it.
Identity identity_of(const X509* certificate, const PublicKey& issuer, const PublicKey& root);

struct KeyCertificates {
  // Throws kInvalid.
  static KeyCertificates parse(const KeyList& list);

  OwnedCertificate current;
  OwnedCertificate root;
};

struct TokenParts {
  // Throws kInvalid unless they are all there and belong together.
  static TokenParts parse(Bytes text);

  OwnedCertificate certificate;
  OwnedCertificate authority;
  OwnedKey key;
  KeyListPtr list;
  OwnedCertificate issuer;  // unless the authority has signed the certificate itself
};

}  // namespace tidemark
