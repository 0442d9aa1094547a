#include "transfer/leaf_patching.h"

#include "page/page_pool.h"

namespace tidemark {

LeafPatching::LeafPatching(Draft& draft, Bytes given, Version target)
    : draft_(draft), given_(given, target), target_(target), makes_(given.empty() && draft.wants_patches()) {}

std::optional<LeafPatch> LeafPatching::open_leaf() {
  if (makes_) made_.emplace_back();
  return given_.next();
}

PageHandle LeafPatching::build(const SplicedLeaf& leaf) const {
  Page* page = PagePool::take(draft_.pages().geometry().page_size);
  leaf.fill(*page);
  return PageHandle::adopt(page);
}

Ref LeafPatching::amend_leaf(const LeafSplicer& spliced) {
  const auto& [held, page] = spliced.sources().front();
  return keep({.held = held, .amends = true, .birth = spliced.birth(), .built = build(spliced.leaf())}, *page,
              0);
}

std::optional<Ref> LeafPatching::add_leaf(const HeldTree& base, const LeafSplicer& spliced,
                                          const KeyRange& range) try {
  // One that needs no held leaf needs no patch.
  const auto sources = spliced.sources();
  if (sources.empty() || spliced.birth() <= draft_.base().version()) return std::nullopt;
  PageHandle built = build(spliced.leaf());
  if (!base_) base_.emplace(base);
  const uint64_t source = choose_source(*base_, *built, range);
  const Subtree* held = find_source(*base_, range, source);
  if (held == nullptr) return std::nullopt;
  const auto read =
      std::ranges::find(sources, held->ref.where, [](const auto& each) { return each.ref.where; });
  const Page& page = read != sources.end() ? *read->page : *base_->page(0);
  if (page.ref_count() > 0) return std::nullopt;
  return keep({.held = held->ref, .birth = spliced.birth(), .built = std::move(built)}, page, source);
} catch (const LocalDamage&) {
  return std::nullopt;  // The instructions did without that leaf.
}

Ref LeafPatching::keep(PatchedLeaf leaf, const Page& source, uint64_t number) {
  make_leaf_patch(source, *leaf.built, patch_);
  leaf.patch = patch_;
  const Ref kept = draft_.patch_leaf(std::move(leaf)).value();
  patches_ += patch_;
  made_.back() = {kept, number, patches_.size()};
  return kept;
}

std::string LeafPatching::made() const {
  if (patches_.empty()) return {};
  LeafPatchWriter out(target_);
  size_t start = 0;
  for (const auto& [leaf, source, end] : made_) {
    if (leaf.where == 0) {
      out.add(std::nullopt);
      continue;
    }
    out.add(LeafPatch{source, leaf.birth, hash_of(leaf), Bytes(patches_).substr(start, end - start)});
    start = end;
  }
  return out.take();
}

}  // namespace tidemark
