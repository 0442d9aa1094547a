// The slices that a database has. Each definition is signed by itself and the later one wins, so catalogs
// merge in any order. A slice is removed by a revocation: see removal_of().
#pragma once

#include <functional>
#include <map>
#include <variant>

#include "history/key_list.h"
#include "history/position.h"

namespace tidemark {

constexpr size_t kMostSlices = 2000;

struct SignedSlice {
  using Rank = Slice::Rank;

  SlicePtr slice;  // never null
  // A slice's follower has no catalog, and can show only the header of its version, which names the slice.
  std::variant<Signature, SignedHeader> proof;

  static SignedSlice sign(SlicePtr slice, const PrimaryKey& key);
  [[nodiscard]] bool signed_by(const KeyRing& keys) const;
  // What a list of keys has for it.
  [[nodiscard]] CarriedHash carried() const;
  [[nodiscard]] Rank rank() const { return slice->rank(); }

  [[nodiscard]] std::string encode() const;
  // Throws Error. Check the result with signed_by().
  static SignedSlice decode(Bytes encoded);
};

class SliceCatalog {
 public:
  using Ranks = std::map<SliceId, SignedSlice::Rank>;

  // Null if it has no such slice.
  [[nodiscard]] SlicePtr find(SliceId id) const;
  // Several only if a primary had forgotten a slice when it was given that name again.
  [[nodiscard]] std::vector<SlicePtr> named(std::string_view name) const;
  [[nodiscard]] const std::map<SliceId, SignedSlice>& all() const { return slices_; }
  // Grows with each change.
  [[nodiscard]] uint64_t changes() const { return changes_; }
  // The same in catalogs with the same definitions, and 0 without any.
  [[nodiscard]] uint64_t digest() const { return digest_; }
  [[nodiscard]] Ranks ranks() const;
  // What a catalog with those ranks lacks, and what this one lacked at that count of changes.
  [[nodiscard]] std::vector<const SignedSlice*> later_than(const Ranks& ranks) const;
  [[nodiscard]] std::vector<const SignedSlice*> added_since(uint64_t changes) const;

  // Whether it has neither that definition nor a later one.
  [[nodiscard]] bool lacks(const SignedSlice& definition) const;
  void add(const SignedSlice& definition);
  // The same for its encoding, unless it was removed. Throws Error(kCorrupt) if the primary has not signed
  // it.
  void take(Bytes encoded, const KeyRing& keys, const Revocations& revoked = {});
  // The same for the definition that an authentic position names, if any. Returns whether that was news.
  bool learn_from(const Position& position, const Revocations& revoked);
  // What those two would add.
  [[nodiscard]] std::optional<SignedSlice> news_in(Bytes encoded, const KeyRing& keys,
                                                   const Revocations& revoked) const;
  [[nodiscard]] std::optional<SignedSlice> news_in(const Position& position,
                                                   const Revocations& revoked) const;
  void merge(const SliceCatalog& other);
  void drop_removed(const Revocations& revoked);
  // Those that no peer would take.
  void drop_retired(const KeyRing& keys);

 private:
  void drop_if(const std::function<bool(const SignedSlice&)>& goes);

  std::map<SliceId, SignedSlice> slices_;
  std::map<SliceId, uint64_t> added_at_;  // by the count of changes
  uint64_t changes_ = 0;
  uint64_t digest_ = 0;
};

// Throws Error(kInvalid) if there is none with that name.
SlicePtr require_slice(const SliceCatalog& catalog, std::string_view name);

}  // namespace tidemark
