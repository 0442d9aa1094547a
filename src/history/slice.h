// One definition of a slice: the keys that its followers hold. docs/slices.md has the rules.
#pragma once

#include <memory>

#include "transfer/slice_ranges.h"

namespace tidemark {

// Random, so that a name that is used again names another slice.
using SliceId = uint64_t;
constexpr SliceId kWholeDatabase = 0;

constexpr size_t kLongestSliceName = 64;

class Slice;
// Null stands for the whole database.
using SlicePtr = std::shared_ptr<const Slice>;

class Slice {
 public:
  // Orders the definitions of one name. Only a primary that has forgotten one can use its number again, and
  // the start of the hash then decides.
  using Rank = std::pair<uint64_t, uint64_t>;

  Slice(SliceId id, uint64_t number, std::string name, SliceRanges ranges);

  [[nodiscard]] SliceId id() const { return id_; }
  // Higher in each later definition with this id.
  [[nodiscard]] uint64_t number() const { return number_; }
  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] const SliceRanges& ranges() const { return ranges_; }
  // Of all four. A signed header names it.
  [[nodiscard]] const Digest& hash() const { return hash_; }
  [[nodiscard]] Rank rank() const { return {number_, load_fixed<uint64_t>(bytes_of(hash_).data())}; }

  void encode(std::string& out) const;
  // Throws Error(kCorrupt).
  static SlicePtr decode(ByteReader& reader);

 private:
  SliceId id_;
  uint64_t number_;
  std::string name_;
  SliceRanges ranges_;
  Digest hash_{};
};

inline SliceId slice_id_of(const SlicePtr& slice) { return slice ? slice->id() : kWholeDatabase; }
inline std::optional<Digest> slice_hash_of(const SlicePtr& slice) {
  return slice ? std::optional(slice->hash()) : std::nullopt;
}
// Whether both define one slice, and `later` is the later.
inline bool supersedes(const SlicePtr& later, const SlicePtr& earlier) {
  return later && earlier && later->id() == earlier->id() && later->rank() > earlier->rank();
}

}  // namespace tidemark
