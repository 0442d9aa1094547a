// Linked in place of history/ed25519.cpp, which would take most of a run's time. Anyone could forge these,
// but they still fail for any other message or key, and no simulated node tries to forge.
#include <openssl/crypto.h>

#include "base/hash.h"
#include "history/ed25519.h"

namespace tidemark::ed25519 {

Signature sign(const Key& /*secret*/, const Key& public_key, Bytes message) {
  Signature signature{};
  std::ranges::copy(sha256({bytes_of(public_key), message}), signature.begin());
  return signature;
}

bool verify(const Key& public_key, Bytes message, const Signature& signature) {
  // A fuzzer would read the right one from the arguments of a plain memcmp.
  return CRYPTO_memcmp(signature.data(), sign({}, public_key, message).data(), signature.size()) == 0;
}

}  // namespace tidemark::ed25519
