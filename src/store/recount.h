// Counts what one header's tree really needs, a little at a time. The difference from what that header claims
// is space that damage has hidden, and later headers claim just as much too much.
#pragma once

#include "store/disk/page_file.h"
#include "store/snapshot.h"

namespace tidemark {

class Recount {
 public:
  Recount(PageFile& file, const Ref& root, SegmentUse claimed)
      : file_(file), claimed_(std::move(claimed)), counted_(file.geometry()), stack_{root} {}

  // Before another header is written: a snapshot of the same tree, which keeps its segments.
  void hold(SnapshotPtr snapshot) {
    if (!held_ && !done()) held_ = std::move(snapshot);
  }
  // Counts this many pages. Throws kCorrupt if damage still hides some.
  void step(size_t pages);
  [[nodiscard]] bool done() const { return stack_.empty(); }
  // Once it is done, for that header or a later one. Returns whether all of the difference was there.
  bool correct(SegmentUse& used) const;

 private:
  PageFile& file_;
  SegmentUse claimed_;
  SegmentUse counted_;
  std::vector<Ref> stack_;
  SnapshotPtr held_;
};

}  // namespace tidemark
