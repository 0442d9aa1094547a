// Finds where nearly all rows have been put since a base, as by a reload or an import. A source cannot tell
// those from rows that are new.
#pragma once

#include "transfer/floors.h"
#include "transfer/target_tree.h"

namespace tidemark {

struct RewrittenRange {
  KeyRange range;
  uint64_t rows = 0;  // about
};

// From a few of the changed leaves.
struct RewriteSample {
  // Reads some dozens of pages. Throws LocalDamage.
  static RewriteSample of(const TargetTree& target, const Floors& floors, Version base);

  struct Leaf {
    RewrittenRange keys;
    double rows_in_all = 0;  // that it stands for
  };
  std::vector<Leaf> leaves;   // those that were rewritten
  double bytes = 0;           // packed, of all rewritten rows
  double share = 0;           // that these have of the delta
  double share_of_small = 0;  // and of the delta without its large values
  double bytes_per_row = 0;
};

// Goes through a tree in key order, a part at a time. Each part may read a newer version.
class RewriteFinder {
 public:
  RewriteFinder(Floors floors, Version base) : floors_(std::move(floors)), base_(base) {}

  // The next ranges, each of some megabytes at most: about that many, or fewer after much reading. It reads
  // the changed pages above the leaves, and a few leaves below each. Throws LocalDamage.
  std::vector<RewrittenRange> next(const TargetTree& target, size_t ranges);
  [[nodiscard]] bool done() const { return done_; }

 private:
  class Part;

  const Floors floors_;
  const Version base_;
  std::string next_key_;
  bool done_ = false;
};

}  // namespace tidemark
