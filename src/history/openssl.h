// Ownership of OpenSSL's objects, and the rule for its failures: one is never taken for an answer about a
// signature, a file or a peer.
#pragma once

#include <openssl/evp.h>

#include <atomic>
#include <functional>
#include <memory>

#include "base/bytes.h"

namespace tidemark {

template <auto Free>
struct FreeWith {
  void operator()(auto* object) const { Free(object); }
};

template <class T, auto Free>
using Owned = std::unique_ptr<T, FreeWith<Free>>;

using OwnedKey = Owned<EVP_PKEY, EVP_PKEY_free>;

inline const unsigned char* unsigned_data(Bytes bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// The first of this thread's queued errors, which is the cause, or 0. It empties the queue.
unsigned long take_openssl_error();
// Whether it comes from this machine's configuration or memory, and not from the bytes that were given.
bool is_own_failure(unsigned long code);
std::string openssl_reason(unsigned long code);
// Says that, and what to check.
std::string own_failure(Bytes reason);
// Whichever of the last two fits.
std::string describe_openssl_error(unsigned long code);
// For a call that no input can make fail. Throws kIo.
void require_openssl(bool worked, Bytes action);

// One kind of work without which a node can do nothing, and whose callers would take an Error for damage or
// forgery. So it waits out a failure, and ends the process in words if that lasts. Thread-safe.
class OpensslWork {
 public:
  explicit constexpr OpensslWork(Bytes action) : action_(action) {}

  // Returns once `attempt` has returned true.
  void insist(const std::function<bool()>& attempt);
  // The first result that is not null.
  auto make(const auto& attempt) {
    decltype(attempt()) made{};
    insist([&] { return (made = attempt()) != nullptr; });
    return made;
  }
  // OpenSSL also says no when it fails. So a no counts only while it says yes to `control`, which is the same
  // question about a good input.
  bool ask(const std::function<bool()>& question, const std::function<bool()>& control);

 private:
  const Bytes action_;
  std::atomic<bool> has_worked_ = false;
};

}  // namespace tidemark
