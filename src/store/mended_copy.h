// Mended pages on their own, for older snapshots to borrow. The version that a repair made has them too, but
// keeping that can come to cost a copy of the data. They lie in segments that the header counts as free, so
// a crash leaks none. For the thread that checkpoints.
#pragma once

#include "store/damage.h"

namespace tidemark {

class Health;

class MendedCopies {
 public:
  MendedCopies(PageFile& file, Health& health) : file_(file), health_(health) {}

  // A copy of the page or value that was damaged, and of what lies below it, up to `most_pages` in all. Its
  // root is that page, so it is good for Snapshot::lend_pages() alone. Null if `mended` lacks the page, or
  // the disk does not take it.
  SnapshotPtr add(const Snapshot& mended, const Damage& damage, size_t most_pages);

 private:
  class Shelf;

  PageFile& file_;
  Health& health_;
  std::weak_ptr<Shelf> shelf_;  // that takes the next copy
};

}  // namespace tidemark
