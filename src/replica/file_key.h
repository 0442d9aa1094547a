// The X25519 keys to which backups, archives and delta files are encrypted. They sign nothing.
#pragma once

#include "history/credentials.h"

namespace tidemark {

// The start of the SHA-256 of a public key. Files and messages name a key by it.
using KeyId = std::array<uint8_t, 8>;
// What one file is encrypted with.
using ContentKey = std::array<uint8_t, 32>;
// The same in a sealed box, for one recipient.
using SealedContentKey = std::array<uint8_t, 80>;

// The content of NAME.pub.
class Recipient {
 public:
  // Both throw kInvalid.
  static Recipient parse(Bytes text);
  static Recipient holder_of(const Identity& token);

  [[nodiscard]] std::string text() const;
  [[nodiscard]] KeyId id() const;
  // Throws kInvalid for one of the few keys that would keep nothing secret.
  [[nodiscard]] SealedContentKey seal(const ContentKey& key) const;

 private:
  friend class FileKey;
  explicit Recipient(const std::array<uint8_t, 32>& bytes) : bytes_(bytes) {}

  std::array<uint8_t, 32> bytes_;
};

// The content of NAME, or a token's key.
class FileKey {
 public:
  static FileKey generate(Random& random);
  // Throws kInvalid.
  static FileKey parse(Bytes text);
  static FileKey of(const Token& token);

  // Secret.
  [[nodiscard]] std::string text() const;
  [[nodiscard]] const Recipient& recipient() const { return recipient_; }
  // Nothing if it was changed, or sealed for another.
  [[nodiscard]] std::optional<ContentKey> open(const SealedContentKey& sealed) const;

 private:
  explicit FileKey(const std::array<uint8_t, 32>& secret);

  std::array<uint8_t, 32> secret_;
  Recipient recipient_;
};

// Call it before any other use of libsodium.
void start_sodium();

}  // namespace tidemark
