// Fills the cache of records after a start, with those of the pages that changed last. Changes would ask for
// them one by one, at a small fraction of a cheap disk's speed. The pages above the leaves come first, since
// blind steps need no others.
#pragma once

#include "store/disk/ordered_reads.h"
#include "store/disk/page_file.h"
#include "store/snapshot.h"

namespace tidemark {

class WarmUp {
 public:
  // The snapshot keeps its records in their places meanwhile, and has no unsaved page.
  WarmUp(PageFile& file, SnapshotPtr saved);

  // Reads a bounded piece, and returns whether there is more. Damage is left for others to find.
  bool step();

 private:
  using Wanted = OrderedReads::Wanted;

  [[nodiscard]] Version age_of(const Ref& ref) const;
  void read_all(std::span<const Ref> refs);
  [[nodiscard]] PageHandle load(const Ref& ref) const;
  [[nodiscard]] uint64_t bytes_of_leaf(uint64_t where) const;
  [[nodiscard]] double cost(const Wanted& leaf) const;
  void consider(const Wanted& leaf);
  void look_at_parents();

  PageFile& file_;
  SnapshotPtr saved_;
  const uint64_t room_;
  const uint64_t usual_bytes_;
  std::vector<Ref> parents_;   // the next is last
  std::vector<Wanted> found_;  // a heap
  uint64_t found_bytes_ = 0;
  std::optional<OrderedReads> patches_;
  std::optional<OrderedReads> leaves_;
};

}  // namespace tidemark
