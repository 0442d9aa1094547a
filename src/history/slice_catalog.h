// The slices that a database has. Each definition is signed by itself and the later one wins, so catalogs
// merge in any order. A slice is removed by a revocation: see removal_of().
#pragma once

#include <map>

#include "history/credentials.h"
#include "history/slice.h"

namespace tidemark {

constexpr size_t kMostSlices = 2000;

struct SignedSlice {
  // Orders the definitions of one slice. Only a primary that has forgotten one can use its number again, and
  // the start of the hash then decides.
  using Rank = std::pair<uint64_t, uint64_t>;

  SlicePtr slice;  // never null
  Signature signature{};

  static SignedSlice sign(SlicePtr slice, const PrimaryKey& key);
  [[nodiscard]] Rank rank() const;

  [[nodiscard]] std::string encode() const;
  // Throws Error(kCorrupt) unless that key has signed it.
  static SignedSlice decode(Bytes encoded, const PublicKey& key);
};

class SliceCatalog {
 public:
  // Null if it has no such slice.
  [[nodiscard]] SlicePtr find(SliceId id) const;
  // Several only if a primary had forgotten a slice when it was given that name again.
  [[nodiscard]] std::vector<SlicePtr> named(std::string_view name) const;
  [[nodiscard]] const std::map<SliceId, SignedSlice>& all() const { return slices_; }
  // Grows with each change.
  [[nodiscard]] uint64_t changes() const { return changes_; }

  // Whether it has neither that definition nor a later one.
  [[nodiscard]] bool lacks(const SignedSlice& definition) const;
  void add(const SignedSlice& definition);
  void merge(const SliceCatalog& other);
  void drop_removed(const Revocations& revoked);

 private:
  std::map<SliceId, SignedSlice> slices_;
  uint64_t changes_ = 0;
};

}  // namespace tidemark
