#pragma once

#include "history/key_ring.h"
#include "history/lineage.h"
#include "page/geometry.h"

namespace tidemark {

// The start of the hash of the database's public key.
using DatabaseId = std::array<uint8_t, 16>;

DatabaseId database_id_of(const PublicKey& key);

// The primary's word that this root is this version.
struct SignedHeader {
  DatabaseId database{};
  Point point;
  uint64_t commit_time_ms = 0;
  uint32_t page_size = 0;
  uint64_t most_pages = 0;  // in the tree, so that a source cannot send pages without end
  Digest root_hash{};
  Digest lineage_hash{};  // of Lineage::up_to(version)
  // Of the Slice to which the tree is clipped. It has a format and a signing purpose of its own, so that no
  // release takes it for the database's header.
  std::optional<Digest> slice_hash;
  Signature signature{};

  void sign(const PrimaryKey& key);
  [[nodiscard]] bool signed_by(const KeyRing& keys) const;

  void encode(std::string& out) const;
  // Throws kCorrupt, or kInvalid for an unknown format. Does not check the signature.
  static SignedHeader decode(ByteReader& reader);

  bool operator==(const SignedHeader&) const = default;
};

}  // namespace tidemark
