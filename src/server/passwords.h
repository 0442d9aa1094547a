#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <mutex>
#include <vector>

#include "base/hash.h"

namespace tidemark::server {

enum class Rights : uint8_t { kNone, kRead, kFull };

// What a password gave.
struct Login {
  using Time = std::chrono::steady_clock::time_point;

  Rights rights = Rights::kNone;
  std::shared_ptr<const std::atomic<Time>> until;  // set when the password is replaced; null without one

  [[nodiscard]] bool ended(Time now) const { return until && now >= until->load(std::memory_order_relaxed); }
};

// Keeps only hashes, and compares them in constant time. Thread-safe.
class Passwords {
 public:
  // Either may be empty, for none.
  Passwords(Bytes full, Bytes read_only);

  [[nodiscard]] bool required() const { return required_; }
  [[nodiscard]] Rights without_password() const { return required() ? Rights::kNone : Rights::kFull; }
  [[nodiscard]] Login check(const Digest& given) const;
  // Those that it replaces stay valid for `grace`. If it throws, nothing has changed.
  void replace(Bytes full, Bytes read_only, std::chrono::milliseconds grace);

 private:
  using Clock = std::chrono::steady_clock;
  struct Known {
    Digest hash;
    Rights rights;
    std::shared_ptr<std::atomic<Login::Time>> until =
        std::make_shared<std::atomic<Login::Time>>(Login::Time::max());
  };

  const bool required_;
  mutable std::mutex mutex_;
  std::vector<Known> known_;  // the current ones first
};

}  // namespace tidemark::server
