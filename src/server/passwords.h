#pragma once

#include <chrono>
#include <mutex>
#include <vector>

#include "base/hash.h"

namespace tidemark::server {

enum class Rights : uint8_t { kNone, kRead, kFull };

// Keeps only hashes, and compares them in constant time. Thread-safe.
class Passwords {
 public:
  // Either may be empty, for none.
  Passwords(Bytes full, Bytes read_only);

  [[nodiscard]] bool required() const { return required_; }
  [[nodiscard]] Rights without_password() const { return required() ? Rights::kNone : Rights::kFull; }
  [[nodiscard]] Rights check(Bytes password) const;
  // Those that it replaces stay valid for `grace`. If it throws, nothing has changed.
  void replace(Bytes full, Bytes read_only, std::chrono::milliseconds grace);

 private:
  using Clock = std::chrono::steady_clock;
  struct Known {
    Digest hash;
    Rights rights;
    Clock::time_point until = Clock::time_point::max();
  };

  const bool required_;
  mutable std::mutex mutex_;
  std::vector<Known> known_;  // each once
};

}  // namespace tidemark::server
