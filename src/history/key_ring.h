// The one judge of whether the primary signed something. Whatever checks a header, a heartbeat, a voucher,
// patches, a revocation, a slice or a token asks a ring, and never a key. Cheap to copy, and thread-safe.
#pragma once

#include "history/credentials.h"

namespace tidemark {

class KeyRing {
 public:
  explicit KeyRing(const PublicKey& database_key) : database_key_(database_key) {}

  // It names the database, in labels and files.
  [[nodiscard]] const PublicKey& database_key() const { return database_key_; }
  // As PublicKey::verify().
  [[nodiscard]] bool verify(std::string_view purpose, Bytes message, const Signature& signature) const {
    return database_key_.verify(purpose, message, signature);
  }

 private:
  PublicKey database_key_;
};

}  // namespace tidemark
