// What `key rotate` and a node say to each other, and what the command makes of it.
#pragma once

#include "history/root_key.h"
#include "replica/file_key.h"

namespace tidemark {

// A node's answer to the first step. It holds no secret.
struct RotationOffer {
  PublicKey database_key;
  KeyListPtr list;
  std::string key_file;  // the path of its primary.key
  // To which the next secret is to be sealed. It is new, since a thief may have a copy of the node's disk.
  std::string recipient;
  Signature proof{};  // of that, by the node's key
  // The rest is empty on a standby, unless it is fenced.
  std::vector<std::string> names;  // of the revocations and the tokens' records
  std::vector<CarriedHash> slices;
  std::vector<uint64_t> epochs;
  std::vector<std::string> outdated;  // followers that were last heard with an earlier release
  // It was restored or promoted, and no follower has told it since what that may have cost it.
  bool may_have_forgotten = false;

  void sign(const PrimaryKey& key);
  [[nodiscard]] std::string encode() const;
  // Throws kCorrupt.
  static RotationOffer decode(Bytes bytes);

  // The next key. Under a new root its list carries no token.
  [[nodiscard]] PrimaryKey next_key(const RootKey& root, Environment environment, bool abandon = false) const;
  // For that member's second step. Throws kInvalid unless it holds the same key as this node.
  [[nodiscard]] std::string sealed_for(const RotationOffer& member, const PrimaryKey& next) const;
};

struct RotationStep {
  // Only a rotation that is to abandon may be prepared on a fenced primary.
  enum class Kind : uint8_t { kPrepare, kPrepareToAbandon, kStage, kSwitch };

  Kind kind = Kind::kPrepare;
  std::string content;  // the sealed secret, or the list
  std::string consent;  // for a list with a new root
};

// The present key's signature of a list with a new root, or else the admin password would be enough for one.
std::string consent_to(const KeyList& list, const PrimaryKey& present);
bool has_consent(const KeyList& list, Bytes consent, const KeyRing& keys);

}  // namespace tidemark
