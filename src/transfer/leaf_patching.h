// One chunk's leaf patches: those that came with it, or else those that building it makes for the log.
#pragma once

#include "store/tree/tree_builder.h"
#include "transfer/leaf_patches.h"
#include "transfer/rebuild_state.h"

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
  Ref amend_leaf(const Ref& held, const Page& page, std::span<const Amendment> amendments, Version birth);
  std::optional<Ref> add_leaf(const HeldTree& base, const OpenPage& leaf, Version birth);
  // Empty if it made none.
  [[nodiscard]] std::string made() const;

 private:
  struct Made {
    Ref leaf;  // nowhere, if it has no patch
    uint64_t source = 0;
    size_t end = 0;  // of its patch
  };

  Ref keep_built(const Ref& held, const Page& source, uint64_t number, bool amends, Version birth);

  Draft& draft_;
  LeafPatchReader given_;
  Version target_;
  bool makes_;
  // With a path of its own, so that the builder's keeps the leaf that the next one begins in.
  std::optional<HeldTree> base_;
  PageHandle built_;
  TreeBuilder builder_;  // of that
  std::vector<Made> made_;
  std::string patches_;
  std::string patch_;
};

}  // namespace tidemark
