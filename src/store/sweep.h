// One step of the cleaner's walk. It reads and copies without the tip's lock, and then changes the tip
// without reading.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "store/disk/page_sink.h"
#include "store/tree/tree_change.h"

namespace tidemark {

// The leaves whose records have been copied, which the tip has and no checkpoint has captured.
struct CopiedLeaves {
  explicit CopiedLeaves(Geometry geometry) : use(geometry) {}

  SegmentUse use;
  boost::unordered_flat_set<uint64_t> built_on;  // the records that stayed
  SegmentSet segments;                           // to which nothing more is written
};

class Sweep {
 public:
  struct Plan {
    const SegmentSet& victims;
    Version oldest_birth;  // of the pages that need them
    Version cold_until;    // a leaf born by then is written whole, to save its readers the patches
    Generation made;       // no earlier generation has a copy
    Bytes from;
  };

  Sweep(PageFile& file, PageSink& sink, Plan plan, size_t pages)
      : file_(file), sink_(sink), plan_(plan), pages_left_(pages) {}

  // Returns whether to go on. The copies are pending in the sink.
  bool look(const Ref& ref, const Key& low);
  // The same subtree, with the pages that move in their new places, and copies of those above them.
  Ref move(TreeChange& change, const Ref& ref, CopiedLeaves& copied) const;

  // Unset if the walk reached the last key.
  [[nodiscard]] const std::optional<std::string>& until() const { return until_; }
  [[nodiscard]] size_t moving() const { return moving_; }

 private:
  struct Seen {
    PageHandle page;
    bool moves;
  };
  struct Copy {
    ChainPlaces chain;
    size_t copied;  // from its front
  };

  [[nodiscard]] size_t records_to_move(const ChainPlaces& chain) const;
  bool try_copy(const Ref& ref, ChainPlaces chain, size_t count);
  bool look_below(const Page& page, const Key& low);

  PageFile& file_;
  PageSink& sink_;
  Plan plan_;
  size_t pages_left_;
  size_t traced_ = 0;
  size_t moving_ = 0;
  std::optional<std::string> until_;
  boost::unordered_flat_map<uint64_t, Seen> seen_;
  boost::unordered_flat_map<uint64_t, Copy> copies_;
};

}  // namespace tidemark
