// Fills the cache of records after a start, with those of the leaves that changed last. It reads them in the
// order of the file, where changes would ask for them one by one, at a small fraction of a cheap disk's
// speed.
#pragma once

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
  struct Wanted {
    uint64_t where;
    Version age;
  };

  [[nodiscard]] uint64_t bytes_of_leaf(uint64_t where) const;
  [[nodiscard]] double cost(const Wanted& leaf) const;
  void consider(const Wanted& leaf);
  void look_at_parents();
  void read_records();

  PageFile& file_;
  SnapshotPtr saved_;
  const uint64_t room_;
  const uint64_t usual_bytes_;
  std::vector<Ref> parents_;   // the next is last
  std::vector<Wanted> found_;  // a heap while there are parents, and then the records below patches
  uint64_t found_bytes_ = 0;
  std::vector<Wanted> unread_;  // the next is last
};

}  // namespace tidemark
