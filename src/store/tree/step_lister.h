// Notes the patches of a step's leaves while its draft is built, and then writes the list of its pages.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "store/draft.h"
#include "store/tree/page_list.h"
#include "store/tree/tree_change.h"

namespace tidemark {

class StepLister {
 public:
  StepLister(const Snapshot& base, TreeChange& change) : base_(base), change_(change) {}

  // Each leaf that the draft makes or alters is given to one of these two, from any thread.
  void note_patched(const Page& made, const PatchedLeaf& leaf);
  void note_whole(const Page& made);

  // Appends the list of the finished tree. False if no list can stand for the step, as with a large value or
  // a repair, or if too many of its leaves have no patch.
  bool write(const Target& target, std::string& out) const;

 private:
  // On a leaf of the base.
  struct Patch {
    uint64_t base = 0;  // its Ref::where
    bool same_range = false;
    size_t start = 0;  // in `patches_`
    size_t size = 0;
  };

  [[nodiscard]] Bytes bytes_of(const Patch& patch) const {
    return Bytes(patches_).substr(patch.start, patch.size);
  }
  // Where that leaf of the base begins, if it lies below `ref` and overlaps the new one.
  [[nodiscard]] std::optional<std::string> find_low(const Patch& patch, const ListedPage& leaf,
                                                    const Ref& ref, const Key& low) const;

  const Snapshot& base_;
  TreeChange& change_;
  std::mutex mutex_;
  boost::unordered_flat_map<const Page*, Patch> noted_;
  std::string patches_;
  bool too_large_ = false;
};

}  // namespace tidemark
