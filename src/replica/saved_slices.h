// A node's definitions of slices on disk, one file for each. Like its revocations, they are both in its
// directory and beside its witness, since an old one could give a follower keys that it may no longer have.
#pragma once

#include "history/slice_catalog.h"
#include "replica/options.h"

namespace tidemark {

class SavedSlices {
 public:
  struct Found {
    SliceCatalog catalog;      // all that either copy has
    std::set<SliceId> uneven;  // those that the copies do not both have so
    std::set<SliceId> lost;    // those of which no copy can be read
  };
  // For each slice its definition, or nothing to remove it.
  using Changes = std::map<SliceId, std::optional<SignedSlice>>;

  SavedSlices(Disk& disk, const ReplicaOptions& options, const KeyRing& keys);

  // A damaged file is logged.
  [[nodiscard]] Found read() const;
  // Durably. Throws Error.
  void write(const Changes& changes) const;
  // These two are for a stopped node.
  void add(const SliceCatalog& more) const;
  void erase() const;

 private:
  [[nodiscard]] std::vector<std::string> names_in(const Path& folder) const;

  Disk& disk_;
  const KeyRing keys_;
  const std::array<Path, 2> folders_;
};

}  // namespace tidemark
