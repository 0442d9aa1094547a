#pragma once

#include <optional>

#include "base/hash.h"

namespace tidemark::server {

enum class Rights : uint8_t { kNone, kRead, kFull };

// Keeps only hashes, and compares them in constant time.
class Passwords {
 public:
  // Either may be empty, for none.
  Passwords(Bytes full, Bytes read_only);

  [[nodiscard]] bool required() const { return full_ || read_only_; }
  [[nodiscard]] Rights without_password() const { return required() ? Rights::kNone : Rights::kFull; }
  [[nodiscard]] Rights check(Bytes password) const;

 private:
  std::optional<Digest> full_;
  std::optional<Digest> read_only_;
};

}  // namespace tidemark::server
