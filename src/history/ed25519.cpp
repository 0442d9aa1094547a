#include "history/ed25519.h"

#include <openssl/core_names.h>
#include <openssl/err.h>

#include "history/openssl.h"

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
  TIDEMARK_CHECK(EVP_PKEY_fromdata_init(context.get()) == 1 &&
                 EVP_PKEY_fromdata(context.get(), &key, EVP_PKEY_KEYPAIR, parts.data()) == 1);
  return OwnedKey(key);
}

}  // namespace

Signature sign(const Key& secret, const Key& public_key, Bytes message) {
  const OwnedKey key = load_pair(secret, public_key);
  const Context context(EVP_MD_CTX_new());
  Signature signature;
  size_t size = signature.size();
  TIDEMARK_CHECK(
      EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
      EVP_DigestSign(context.get(), signature.data(), &size, unsigned_data(message), message.size()) == 1);
  return signature;
}

bool verify(const Key& public_key, Bytes message, const Signature& signature) {
  const OwnedKey key(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, public_key.data(), public_key.size()));
  const Context context(EVP_MD_CTX_new());
  const bool valid = key && EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
                     EVP_DigestVerify(context.get(), signature.data(), signature.size(),
                                      unsigned_data(message), message.size()) == 1;
  ERR_clear_error();
  return valid;
}

}  // namespace tidemark::ed25519
