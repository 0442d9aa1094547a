#include "base/hash.h"

#include <isa-l/crc.h>
#include <isa-l/crc64.h>
// The EVP calls need OpenSSL's global state, which it frees at exit, before a static store is closed.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

namespace tidemark {

Digest sha256(std::initializer_list<Bytes> parts) {
  SHA256_CTX context;
  SHA256_Init(&context);
  for (const Bytes part : parts) SHA256_Update(&context, part.data(), part.size());
  Digest digest;
  SHA256_Final(digest.data(), &context);
  return digest;
}

uint32_t crc32c(Bytes bytes, uint32_t seed) {
  TIDEMARK_CHECK(bytes.size() <= INT32_MAX);
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~seed);
}

uint64_t crc64(Bytes bytes, uint64_t seed) {
  return crc64_ecma_refl(seed, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

}  // namespace tidemark
