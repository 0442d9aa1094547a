// Live steps with their leaf patches, as a follower's store takes them.
#pragma once

#include "transfer/changed_pages.h"
#include "transfer/fixture.h"
#include "transfer/leaf_patches.h"

namespace tidemark {

struct PatchedStep {
  std::string raw;
  std::string patches;
  SnapshotPtr target;
};

inline void add_patches(LeafPatchWriter& out, HeldTree& base, Version floor, const PageSource& pages,
                        const Subtree& at) {
  const PageHandle page = pages.load(at.ref, Access::kOnce);
  if (page->is_leaf()) return out.add(base, *page, at.range, at.ref.birth);
  for (size_t i = 0; i < page->count(); ++i) {
    Subtree child;
    enter_child(at, *page, i, child);
    if (child.ref.birth > floor) add_patches(out, base, floor, pages, child);
  }
}

inline PatchedStep step_between(const SnapshotPtr& base, const SnapshotPtr& target) {
  const Body body = drain(Encoder(target, base, ChunkLimits{kMaxChunkBytes, 10000}));
  EXPECT_EQ(body.size(), 1);
  HeldTree held(base->pages(), {whole_tree(*base)});
  LeafPatchWriter out(target->version());
  if (target->root().birth > base->version())
    add_patches(out, held, base->version(), target->pages(), whole_tree(*target));
  const std::string patches = out.take();
  for (const Bytes chunk : {Bytes(), Bytes(body.front())})
    EXPECT_EQ(unpack_leaf_patches(pack_leaf_patches(patches, chunk), chunk), patches);
  return {body.front(), patches, target};
}

// Composes them. A step without patches is left with those that the follower made.
inline Target build_steps(Draft& draft, std::span<PatchedStep> steps) {
  std::optional<Ref> root;
  for (PatchedStep& step : steps) {
    auto rebuilder = root ? Rebuilder(draft, *root) : Rebuilder(draft);
    if (&step == &steps.back()) draft.expect_hashing();
    const std::string made = rebuilder.apply_patched(step.raw, step.patches);
    step.patches += made;
    root = rebuilder.root();
  }
  EXPECT_EQ(hash_of(*root), steps.back().target->root_hash());
  return Target{*root, steps.back().target->label()};
}

inline void compose(TestStore& follower, std::span<PatchedStep> steps, const std::string& payload = "step") {
  follower->steps().apply(payload, [&](Draft& draft) { return build_steps(draft, steps); });
  follower->sync();
}

}  // namespace tidemark
