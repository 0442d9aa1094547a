#include "history/ed25519.h"

#include <openssl/core_names.h>

#include "history/certificate.h"

namespace tidemark::ed25519 {
namespace {

using Context = Owned<EVP_MD_CTX, EVP_MD_CTX_free>;

// Given both halves, OpenSSL need not derive the public one, which costs as much as a signature.
OwnedKey load_pair(Key secret, Key public_key) {
  std::array parts{
      OSSL_PARAM_construct_octet_string(OSSL_PKEY_PARAM_PRIV_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_PKEY_PARAM_PUB_KEY, public_key.data(), public_key.size()),
      OSSL_PARAM_construct_end()};
  const Owned<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(
      EVP_PKEY_CTX_new_from_name(nullptr, "ED25519", nullptr));
  EVP_PKEY* key = nullptr;
  const bool loaded = context && EVP_PKEY_fromdata_init(context.get()) == 1 &&
                      EVP_PKEY_fromdata(context.get(), &key, EVP_PKEY_KEYPAIR, parts.data()) == 1;
  return OwnedKey(loaded ? key : nullptr);
}

bool passes(const Key& public_key, Bytes message, const Signature& signature) {
  const OwnedKey key(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, public_key.data(), public_key.size()));
  const Context context(EVP_MD_CTX_new());
  return key && context && EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
         EVP_DigestVerify(context.get(), signature.data(), signature.size(), unsigned_data(message),
                          message.size()) == 1;
}

bool a_good_signature_passes() {
  constexpr Bytes kMessage = "control";
  static const Key public_key = public_key_of(key_from_secret({}).get()).bytes;
  static const Signature signature = sign({}, public_key, kMessage);
  return passes(public_key, kMessage, signature);
}

}  // namespace

Signature sign(const Key& secret, const Key& public_key, Bytes message) {
  static OpensslWork work("make an Ed25519 signature");
  Signature signature;
  work.insist([&] {
    const OwnedKey key = load_pair(secret, public_key);
    const Context context(EVP_MD_CTX_new());
    size_t size = signature.size();
    return key && context && EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
           EVP_DigestSign(context.get(), signature.data(), &size, unsigned_data(message), message.size()) ==
               1;
  });
  return signature;
}

bool verify(const Key& public_key, Bytes message, const Signature& signature) {
  static OpensslWork work("check an Ed25519 signature");
  return work.ask([&] { return passes(public_key, message, signature); }, a_good_signature_passes);
}

}  // namespace tidemark::ed25519
