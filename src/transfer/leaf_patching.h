// One chunk's leaf patches: those that came with it, or else those that building it makes for the log.
#pragma once

#include "store/draft.h"
#include "transfer/leaf_patches.h"
#include "transfer/leaf_splicer.h"

namespace tidemark {

class LeafPatching {
 public:
  // It makes them if none is given, and the draft wants them.
  LeafPatching(Draft& draft, Bytes given, Version target);
  LeafPatching(const LeafPatching&) = delete;

  [[nodiscard]] bool makes() const { return makes_; }
  // Of the leaves that have not been opened.
  [[nodiscard]] const LeafPatchReader& given() const { return given_; }
  // Call for each leaf that the chunk opens.
  std::optional<LeafPatch> open_leaf();

  // While it makes patches, these stand in for the draft's calls. The second may return nothing.
  Ref amend_leaf(const LeafSplicer& spliced);
  std::optional<Ref> add_leaf(const HeldTree& base, const LeafSplicer& spliced, const KeyRange& range);
  // Empty if it made none.
  [[nodiscard]] std::string made() const;

 private:
  struct Made {
    Ref leaf;  // nowhere, if it has no patch
    uint64_t source = 0;
    size_t end = 0;  // of its patch
  };

  PageHandle build(const SplicedLeaf& leaf) const;
  Ref keep(PatchedLeaf leaf, const Page& source, uint64_t number);

  Draft& draft_;
  LeafPatchReader given_;
  Version target_;
  bool makes_;
  // With a path of its own, so that the builder's keeps the leaf that the next one begins in.
  std::optional<HeldTree> base_;
  std::vector<Made> made_;
  std::string patches_;
  std::string patch_;
};

}  // namespace tidemark
