// A leaf of a blind delta, which goes as its hash and byte patches on the flat forms of earlier leaves.
//
// The delta may serve a range of bases. The changes after the last of those are one patch, and each change
// within the range is another, so that a receiver can join just those that it lacks.
#pragma once

#include <boost/container/small_vector.hpp>

#include "store/draft.h"
#include "transfer/instruction.h"

namespace tidemark {

struct PatchLink {
  Version birth = 0;  // of the leaf that it makes
  // Empty if it builds on the leaf whose range has the low bound of the one that is being sent. Otherwise a
  // key of that range: the length that it shares with the low bound as a varint, and the rest.
  Bytes source;
  Bytes patch;

  static std::string source_for(Bytes key, Bytes low);
  // Throws Error(kCorrupt).
  [[nodiscard]] std::string source_key(Bytes low) const;
};

// The record of Op::kPatchLeaf.
struct PatchRecord {
  Digest hash{};
  boost::container::small_vector<PatchLink, 2> links;  // newest first, each on what the next one makes

  // Throws Error(kCorrupt).
  static PatchRecord of(const Record& record);
  // It views `buffer`.
  [[nodiscard]] Record to_record(std::string& buffer) const;
  [[nodiscard]] Version birth() const { return links.front().birth; }
};

// What a record means to a receiver at one version.
class OwnPatch {
 public:
  // Throws Error(kCorrupt), as do the others.
  OwnPatch(const PatchRecord& record, Version base, BaseRange bases);

  [[nodiscard]] bool builds_at_low_bound() const { return link_.source.empty(); }
  [[nodiscard]] std::string source_key(Bytes low) const { return link_.source_key(low); }
  // Whether the base's leaf at that key is the very one that is being sent. It throws unless that is the leaf
  // that the patch needs, as at a version between two steps.
  [[nodiscard]] bool is_already(const Ref& held) const;
  [[nodiscard]] PatchedLeaf on(const Ref& held, bool amends) const;
  // Builds the leaf, and checks it.
  Ref add_built(Draft& draft, const Page& held) const;

 private:
  [[nodiscard]] Bytes patch() const { return joined_.empty() ? link_.patch : joined_; }

  const PatchRecord& record_;
  const Version first_base_;
  size_t lacked_ = 0;  // of the links
  PatchLink link_;     // the oldest of those
  std::string joined_;
};

}  // namespace tidemark
