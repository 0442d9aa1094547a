// The one judge of whether the primary signed something. Whatever checks a header, a heartbeat, a voucher,
// patches, a revocation, a slice or a token asks a ring, and never a key. Copies share what they know, so
// all parts of a node refuse a retired key from the same moment. Thread-safe.
#pragma once

#include "history/credentials.h"

namespace tidemark {

class KeyRing {
 public:
  // The list, which may be null, is from a source that the operator answers for: a token or a key's file.
  explicit KeyRing(const PublicKey& database_key, KeyListPtr list = {});

  // It names the database, in labels and files.
  [[nodiscard]] const PublicKey& database_key() const;
  [[nodiscard]] KeyListPtr list() const;
  [[nodiscard]] PublicKey root() const;
  [[nodiscard]] PublicKey current() const;

  // As PublicKey::verify(), for the current key.
  [[nodiscard]] bool verify(std::string_view purpose, Bytes message, const Signature& signature) const;
  // Whether the root has said that this holds, though its key is retired.
  [[nodiscard]] bool carries(std::string_view purpose, Bytes message) const;
  // Whether a peer may join, whose certificate leads to the root.
  [[nodiscard]] bool admits(const Identity& peer) const;

  // The same ring, but retired keys pass too. For a node's own data, and files that the operator names.
  [[nodiscard]] KeyRing with_retired() const { return {*this, Passes::kRetiredToo}; }
  // The same, but for those that a rotation has overruled: see KeyList::abandons_before.
  [[nodiscard]] KeyRing without_overruled() const { return {*this, Passes::kNotOverruled}; }
  [[nodiscard]] bool overrules_any() const;
  // The same ring, but after a rotation every signature passes. For what a peer says that it holds, which
  // may bear a key that this ring has never known, and must then decide only what that peer is sent.
  [[nodiscard]] KeyRing for_hints() const { return {*this, Passes::kAny}; }

  // Whether a peer's list is a later one of this ring's root.
  [[nodiscard]] bool lacks(const KeyListPtr& list) const;
  // Goes by that list from now on, if it supersedes its own. Returns whether it does.
  bool adopt(const KeyListPtr& list);
  // The keys of its earlier lists that the latest lacks, since a primary that made it had forgotten them.
  // They count as retired, for the node's own data may bear them.
  [[nodiscard]] std::vector<PublicKey> unlisted() const;
  void add_unlisted(std::span<const PublicKey> keys);

 private:
  enum class Passes : uint8_t { kCurrent, kNotOverruled, kRetiredToo, kAny };
  struct Known;

  KeyRing(const KeyRing& ring, Passes passes) : known_(ring.known_), passes_(passes) {}

  std::shared_ptr<Known> known_;
  Passes passes_ = Passes::kCurrent;
};

}  // namespace tidemark
