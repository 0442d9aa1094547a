#include "transfer/leaf_patching.h"

#include "page/page_pool.h"

namespace tidemark {

LeafPatching::LeafPatching(Draft& draft, Bytes given, Version target)
    : draft_(draft),
      given_(given, target),
      target_(target),
      makes_(given.empty() && draft.wants_patches()),
      builder_(draft.pages(), [this](const auto& fill, Version) {
        Page* page = PagePool::take(draft_.pages().geometry().page_size);
        built_ = PageHandle::adopt(page);
        fill(*page);
        return Ref();
      }) {}

std::optional<LeafPatch> LeafPatching::open_leaf() {
  if (makes_) made_.emplace_back();
  return given_.next();
}

Ref LeafPatching::amend_leaf(const Ref& held, const Page& page, std::span<const Amendment> amendments,
                             Version birth) {
  builder_.amend_page(page, amendments, birth);
  return keep_built(held, page, 0, true, birth);
}

std::optional<Ref> LeafPatching::add_leaf(const HeldTree& base, const OpenPage& leaf, Version birth) try {
  // One that an earlier chunk opened has no entry here, and one that viewed no held leaf needs none.
  if (made_.empty() || leaf.viewed_pages.empty() || birth <= draft_.base().version() ||
      std::ranges::any_of(leaf.cells, &Cell::large))
    return std::nullopt;
  builder_.add_page(0, leaf.cells, birth, nullptr);
  if (!base_) base_.emplace(base);
  const uint64_t source = choose_source(*base_, *built_, leaf.range);
  const Subtree* held = find_source(*base_, leaf.range, source);
  if (held == nullptr) return std::nullopt;
  const auto viewed = std::ranges::find_if(leaf.viewed_pages, [&](const PageHandle& page) {
    return page->count() > 0 && held->range.contains(page->key(0).str());
  });
  const Page& page = viewed != leaf.viewed_pages.end() ? **viewed : *base_->page(0);
  if (page.ref_count() > 0) return std::nullopt;
  return keep_built(held->ref, page, source, false, birth);
} catch (const LocalDamage&) {
  return std::nullopt;  // The instructions did without that leaf.
}

Ref LeafPatching::keep_built(const Ref& held, const Page& source, uint64_t number, bool amends,
                             Version birth) {
  make_leaf_patch(source, *built_, patch_);
  const Ref leaf = draft_.patch_leaf({held, amends, birth, patch_, std::move(built_)}).value();
  patches_ += patch_;
  made_.back() = {leaf, number, patches_.size()};
  return leaf;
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
