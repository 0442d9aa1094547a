// The root's word on which key signs now. A database has none until its first rotation.
#pragma once

#include "base/hash.h"
#include "history/credentials.h"

namespace tidemark {

// Names one thing that a retired key signed.
using CarriedHash = std::array<uint8_t, 16>;
CarriedHash carried_hash(std::string_view purpose, Bytes message);

// They keep a list, and so a token file, below a megabyte.
constexpr size_t kMostCarriedHashes = 32768;
constexpr size_t kMostEarlierKeys = 1024;
constexpr size_t kMostListedEpochs = 8192;

struct KeyList {
  // Orders the lists of one root. The hash decides only between rivals. Zeros stand for no list.
  using Rank = std::pair<uint64_t, uint64_t>;

  PublicKey database_key;
  PublicKey root;
  uint64_t number = 0;
  Digest salt{};  // from which the root derives the current key
  PublicKey current;
  std::string certificates;  // the root's for the current key and for itself, in PEM
  std::vector<PublicKey> retired;
  // What the current key's history lacks is abandoned, if a key before this place in `retired` signed it, or
  // one that is not listed. 0 until a rotation is told to abandon.
  uint64_t abandons_before = 0;
  std::vector<PublicKey> former_roots;
  std::vector<CarriedHash> carried;  // ascending
  std::vector<uint64_t> epochs;      // the latest of the primary's history, by which a forged backup shows
  // The root's secret_of_slice_names(), masked by the current key.
  std::optional<Signature> names_secret;
  Signature signature{};

  [[nodiscard]] Rank rank() const;
  [[nodiscard]] bool carries(const CarriedHash& hash) const;
  // The part that the signature covers.
  [[nodiscard]] std::string signed_bytes() const;
  [[nodiscard]] std::string encode() const;
  // Throws kCorrupt unless the root that it names has signed it. Whether that is the root is for a KeyRing.
  static KeyListPtr decode(Bytes bytes);
};

constexpr std::string_view kKeyListPurpose = "key list";

// Keys the hashes of slices' names. It outlasts a rotation, as the slices that a list carries do, until there
// is a new root.
Signature secret_of_slice_names(const PrimaryKey& key);
// Masks that secret for a list whose current key this is, or unmasks it.
Signature masked_by(const PrimaryKey& key, Signature secret);

inline KeyList::Rank rank_of(const KeyListPtr& list) { return list ? list->rank() : KeyList::Rank(); }
// Whether it is a later one of the same root, or has replaced the other's root. Either may be null.
bool supersedes(const KeyListPtr& later, const KeyListPtr& earlier);

}  // namespace tidemark
