#include "server/passwords.h"

#include <openssl/crypto.h>

namespace tidemark::server {
namespace {

// A longer one would not fit the request that a stranger may send.
constexpr size_t kMaxPasswordBytes = 1024;

std::optional<Digest> hash_if_set(Bytes password) {
  if (password.size() > kMaxPasswordBytes) {
    fail(Code::kInvalid, "a password may be at most {} bytes long", kMaxPasswordBytes);
  }
  return password.empty() ? std::nullopt : std::optional(sha256({password}));
}

bool matches(const std::optional<Digest>& known, const Digest& given) {
  return known && CRYPTO_memcmp(known->data(), given.data(), given.size()) == 0;
}

}  // namespace

Passwords::Passwords(Bytes full, Bytes read_only)
    : full_(hash_if_set(full)), read_only_(hash_if_set(read_only)) {
  if (full_ && full_ == read_only_) {
    fail(Code::kInvalid, "the read-only password is the same as the full one; choose another");
  }
}

Rights Passwords::check(Bytes password) const {
  const Digest given = sha256({password});
  if (matches(full_, given)) return Rights::kFull;
  return matches(read_only_, given) ? Rights::kRead : without_password();
}

}  // namespace tidemark::server
