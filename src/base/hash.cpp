#include "base/hash.h"

#include <isa-l/crc.h>
#include <isa-l/crc64.h>
// The EVP calls need OpenSSL's global state, which it frees at exit, before a static store is closed.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

namespace tidemark {
namespace {

// The AVX-512 checksums of ISA-L 2.30 return with the upper halves of the vector registers in use. Until
// those are cleared, each SSE instruction waits on them, which slows whatever the thread does next.
void clear_upper_vectors() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
}

}  // namespace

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
  const uint32_t sum = ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~seed);
  clear_upper_vectors();
  return sum;
}

uint64_t crc64(Bytes bytes, uint64_t seed) {
  const uint64_t sum =
      crc64_ecma_refl(seed, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  clear_upper_vectors();
  return sum;
}

}  // namespace tidemark
