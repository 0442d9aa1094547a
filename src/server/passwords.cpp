#include "server/passwords.h"

#include <openssl/crypto.h>

#include <algorithm>

namespace tidemark::server {
namespace {

// A longer one would not fit the request that a stranger may send.
constexpr size_t kMaxPasswordBytes = 1024;

}  // namespace

Passwords::Passwords(Bytes full, Bytes read_only) : required_(!full.empty() || !read_only.empty()) {
  replace(full, read_only, {});
}

Login Passwords::check(const Digest& given) const {
  const std::lock_guard lock(mutex_);
  for (const Known& known : known_) {
    if (CRYPTO_memcmp(known.hash.data(), given.data(), given.size()) == 0 &&
        Clock::now() < known.until->load())
      return {known.rights, known.until};
  }
  return {without_password()};
}

void Passwords::replace(Bytes full, Bytes read_only, std::chrono::milliseconds grace) {
  if (std::max(full.size(), read_only.size()) > kMaxPasswordBytes)
    fail(Code::kInvalid, "a password may be at most {} bytes long", kMaxPasswordBytes);
  if (!full.empty() && full == read_only)
    fail(Code::kInvalid, "the read-only password is the same as the full one; choose another");
  std::vector<Known> next;
  if (!full.empty()) next.push_back({sha256({full}), Rights::kFull});
  if (!read_only.empty()) next.push_back({sha256({read_only}), Rights::kRead});

  const Clock::time_point now = Clock::now();
  const std::lock_guard lock(mutex_);
  for (const Known& old : known_) {
    const Login::Time until = *old.until;
    if (until <= now) continue;
    const auto same = std::ranges::find_if(
        next, [&](const Known& each) { return each.hash == old.hash && each.rights == old.rights; });
    if (same != next.end()) {
      *old.until = Login::Time::max();
      same->until = old.until;
    } else {
      *old.until = std::min(until, now + grace);
      next.push_back(old);
    }
  }
  known_ = std::move(next);
}

}  // namespace tidemark::server
