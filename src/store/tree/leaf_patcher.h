// Makes a memory draft's patched leaves. They stay pending, unless they are better held whole.
#pragma once

#include "page/page_hasher.h"
#include "store/disk/page_file.h"
#include "store/draft.h"
#include "store/tree/tree_change.h"

namespace tidemark {

// The leaf that the patch makes of `held`. Throws Error(kCorrupt) unless it has the hash that is given.
PageHandle patched_leaf(const Page& held, const PatchedLeaf& leaf);

class LeafPatcher {
 public:
  LeafPatcher(PageFile& file, TreeChange& change) : file_(file), change_(change) {}

  // As Draft::wants_patches.
  [[nodiscard]] bool saves_memory() const { return file_.records().has_cache(); }
  // As Draft::patch_leaf.
  std::optional<Ref> add(PatchedLeaf& leaf);
  // Hashes the leaves that came built, and leaves those that are pending to the cache.
  void flush();

 private:
  std::optional<Ref> add_pending(PatchedLeaf& leaf);
  Ref add_whole(const Page& built, Version birth);
  [[nodiscard]] Version busy_since(const PatchedLeaf& leaf) const;

  PageFile& file_;
  TreeChange& change_;
  PageHasher hasher_;
  std::vector<Page*> unhashed_;
  std::vector<std::pair<const Page*, PageHandle>> built_;  // of those that are pending
};

}  // namespace tidemark
