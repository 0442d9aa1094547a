// Counts the records that a part of a staged tree needs, and those that it lets go.
//
// A leaf that is stacked on the one that it replaces needs all the same records and one more. So it takes
// over that leaf's count, and neither chain is read.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "store/dropped_records.h"

namespace tidemark {

class StagedCount {
 public:
  StagedCount(PageFile& file, SegmentUse& kept) : file_(file), kept_(kept) {}

  // For each staged page. Throws kCorrupt, as finish() does, if its records cannot be read.
  void add(const Ref& page);
  // The pages are those of the base that they replace.
  void finish(const DroppedPages& pages, DroppedRecords& dropped);
  [[nodiscard]] uint64_t stacked() const { return stacked_; }

 private:
  struct Page {
    uint64_t where = 0;
    Version birth = 0;
  };

  void count_chains();
  void find_what_stacks_lie_on();

  PageFile& file_;
  SegmentUse& kept_;
  std::vector<Page> untraced_;
  std::vector<Page> stacks_;
  boost::unordered_flat_map<uint64_t, Page> heirs_;  // by the place that each lies on
  boost::unordered_flat_set<uint64_t> built_on_;
  uint64_t stacked_ = 0;
};

}  // namespace tidemark
