// The key that says which key signs. It is kept off the primary.
#pragma once

#include "history/key_list.h"

namespace tidemark {

class RootKey {
 public:
  // A database's first root is its first key.
  explicit RootKey(const PrimaryKey& first) : key_(first.secret()) {}
  static RootKey generate(Random& random) { return RootKey(PrimaryKey::generate(random)); }
  // Throws kInvalid.
  static RootKey parse(Bytes text);

  // Secret.
  [[nodiscard]] std::string text() const;
  [[nodiscard]] const PublicKey& public_key() const { return key_.public_key(); }

  // The next key, whose list follows `last`, which is null before the first rotation. The list carries those
  // hashes, and under the same root also the last list's. Throws kInvalid if it would be too long.
  [[nodiscard]] PrimaryKey rotate(const PublicKey& database_key, const KeyListPtr& last,
                                  std::vector<CarriedHash> carried, Environment environment,
                                  std::span<const uint64_t> epochs = {}, bool abandon = false) const;
  // The key of a list that this root has signed. Throws kInvalid for any other.
  [[nodiscard]] PrimaryKey key_of(const KeyListPtr& list) const;

 private:
  [[nodiscard]] PrimaryKey::Secret derive(const Digest& salt) const;

  PrimaryKey key_;
};

}  // namespace tidemark
