#include "store/tree/tree_builder.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/byte_patch.h"
#include "page/page_pool.h"
#include "page/page_writer.h"
#include "store/tree/large_value.h"
#include "store/tree/listed_tree.h"
#include "store/tree/tree_diff.h"

namespace tidemark {
namespace {

// About as many as a core's own cache holds.
constexpr size_t kPagesInCache = 192;

template <class Compare>
bool sound_and(const Compare& compare) {
  try {
    return compare();
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
    return false;
  }
}

}  // namespace

void TreeBuilder::require_page(unsigned level, std::span<const Cell> cells) const {
  const Geometry geometry = pages_.geometry();
  if (level > kMaxLevel || (level > 0 && cells.empty()))
    fail(Code::kCorrupt, "a page has an impossible level");
  const size_t first = level == 0 ? 0 : 1;
  for (size_t i = first; i < cells.size(); ++i) {
    const Cell& cell = cells[i];
    if (cell.key.size() == 0 || cell.key.size() > geometry.max_key() || cell.stamp >= kVersionLimit) {
      fail(Code::kCorrupt, "a page has an impossible cell");
    }
    if (i > first && !is_below(cells[i - 1].key, cell.key))
      fail(Code::kCorrupt, "a page's keys are out of order");
  }
  if (encoded_size(level, cells) > geometry.page_size) fail(Code::kCorrupt, "a page's cells do not fit it");
}

// A page is shared only with the same birth, because its birth decides which snapshots can reach its place.
Ref TreeBuilder::add_filled(const std::function<void(Page&)>& fill, Version birth, const Ref* held) {
  if (held == nullptr || held->birth != birth) return keep_(fill, birth);
  Page* trial = PagePool::take(pages_.geometry().page_size);
  const PageHandle owner = PageHandle::adopt(trial);
  fill(*trial);
  if (trial->hash() == hash_of(*held) &&
      sound_and([&] { return PageWriter::same(*trial, *pages_.load(*held, Access::kFromFile)); })) {
    return *held;
  }
  return keep_([&](Page& page) { PageWriter(page).copy(*trial); }, birth);
}

Ref TreeBuilder::add_page(unsigned level, std::span<const Cell> cells, Version birth, const Ref* held) {
  require_page(level, cells);
  const auto fill = [&](Page& page) { PageWriter(page).fill(level, cells); };
  return add_filled(std::cref(fill), birth, held);
}

Ref TreeBuilder::add_leaf(const SplicedLeaf& leaf, Version birth, const Ref* held) {
  return add_filled([&](Page& page) { leaf.fill(page); }, birth, held);
}

Ref TreeBuilder::add_value(Bytes value, Version birth, const Ref* held) {
  if (value.size() > kMaxValueBytes) fail(Code::kCorrupt, "a value is over the size limit");
  const auto is_held = [&] {
    std::string old;
    append_large_value(pages_, *held, Access::kFromFile, old);
    return old == value;
  };
  if (held != nullptr && held->birth == birth && sound_and(is_held)) return *held;
  pages_.note_large_value(birth);
  return build_large_value(value, pages_.geometry(), [&](std::span<const Ref> parts, Bytes rest) {
    return keep_([&](Page& page) { PageWriter(page).fill_value(parts, rest); }, birth);
  });
}

Ref TreeBuilder::amend_page(const Page& held, std::span<const Amendment> amendments, Version birth) {
  const auto fill = [&](Page& page) {
    PageWriter(page).copy(held);
    PageWriter(page).amend(amendments);
  };
  return keep_(std::cref(fill), birth);
}

MemoryDraft::MemoryDraft(const Snapshot& base, TreeChange& change, StepLister* lister)
    : base_(base),
      change_(change),
      lister_(lister),
      root_(base.root()),
      builder_(base.pages(), [this](const auto& fill, Version birth) {
        Page* page = change_.make_page();
        added_.push_back(page);
        fill(*page);
        if (lister_ != nullptr && page->is_leaf()) lister_->note_whole(*page);
        if (hashing_) hash_in_turn(*page);
        return Ref::to_unsaved(page, birth);
      }) {}

void MemoryDraft::hash_in_turn(Page& page) {
  ++unhashed_;
  if (!page.is_interior()) return;
  if (parents_.size() < page.level()) parents_.resize(page.level());
  parents_[page.level() - 1].push_back(&page);
  if (unhashed_ >= kPagesInCache) hash_parents();
}

void MemoryDraft::hash_parents() {
  patcher_.flush();
  for (std::vector<Page*>& level : parents_) {
    hasher_.hash_each(level);
    for (Page* parent : level) PageWriter(*parent).carry_hashes();
    level.clear();
  }
  unhashed_ = 0;
}

Page* MemoryDraft::page_to_alter(const Ref& held) const {
  return composing_ && !held.childless() ? change_.own_page(held) : nullptr;
}

Ref MemoryDraft::altered(Page& own, Version birth) {
  PageWriter(own).forget_hash();
  if (hashing_) hash_in_turn(own);
  return Ref::to_unsaved(&own, birth);
}

Ref MemoryDraft::in_place_of(const Ref& held, const Ref& added) {
  added_.pop_back();
  amended_.push_back(held);
  return added;
}

Ref MemoryDraft::amend_page(const Ref& held, const Page& page, std::span<const Amendment> amendments,
                            Version birth) {
  const bool only_repointed = stays_only_repointed(held, amendments);
  Page* own = page_to_alter(held);
  if (own != nullptr) PageWriter(*own).amend(amendments);
  const Ref made =
      own != nullptr ? altered(*own, birth) : in_place_of(held, builder_.amend_page(page, amendments, birth));
  change_.own_page(made)->only_repointed = only_repointed;
  // No checkpoint will need it, and the next new page can have its memory.
  if (only_repointed && held.unsaved() == nullptr && page.level() == 1)
    base_.file().cache().erase(held.place());
  return made;
}

bool MemoryDraft::stays_only_repointed(const Ref& held, std::span<const Amendment> amendments) const {
  const PageFile& file = base_.file();
  const Page* page = held.unsaved();
  const bool was = page != nullptr ? page->only_repointed || file.is_captured(*page)
                                   : !held.bare() && file.layout().extent(held.where).size != 0;
  const auto is_new = [&](const Amendment& each) { return change_.own_page(each.child) != nullptr; };
  return was && patcher_.saves_memory() && std::ranges::all_of(amendments, is_new);
}

Ref MemoryDraft::amend_leaf(const Ref& held, const Page& /*page*/, const SplicedLeaf& leaf, Version birth) {
  Page* own = page_to_alter(held);
  if (own == nullptr) return in_place_of(held, builder_.add_leaf(leaf, birth, nullptr));
  // Its runs view that page. The pool gives the same frame each time, so it stays in the cache.
  Page* scratch = PagePool::take(own->size());
  const PageHandle owner = PageHandle::adopt(scratch);
  leaf.fill(*scratch);
  PageWriter(*own).copy(*scratch);
  if (lister_ != nullptr) lister_->note_whole(*own);
  return altered(*own, birth);
}

// A pending leaf needs a stored one to build on. With no held leaf at all, the patcher keeps it whole.
std::optional<Ref> MemoryDraft::patch_listed(PatchedLeaf& leaf) {
  PatchedLeaf on_stored{.birth = leaf.birth, .built = std::move(leaf.built), .hash = leaf.hash};
  std::string joined;
  const ListedTree* lists = base_.file().lists_of(leaf.held);
  if (const auto earlier = lists != nullptr ? lists->as_patch(leaf.held) : std::nullopt) {
    on_stored.held = {leaf.held.birth, earlier->base.hash, earlier->base.where};
    on_stored.patch = joined = join_byte_patches(earlier->bytes, leaf.patch);
  }
  return patcher_.add(on_stored);
}

std::optional<Ref> MemoryDraft::patch_leaf(PatchedLeaf leaf) {
  const std::optional<Ref> ref = is_listed(leaf.held) ? patch_listed(leaf) : patcher_.add(leaf);
  if (!ref) return ref;
  if (lister_ != nullptr) lister_->note_patched(*ref->unsaved(), leaf);
  leaf.amends ? amended_.push_back(leaf.held) : added_.push_back(ref->unsaved());
  ++unhashed_;
  return ref;
}

void MemoryDraft::build_part(const std::function<void(Draft&)>& build) {
  TreeChange share(pages(), change_.generation());
  MemoryDraft part(base_, share, lister_);
  build(part);
  const std::lock_guard lock(parts_mutex_);
  change_.absorb(share);
  added_.insert(added_.end(), part.added_.begin(), part.added_.end());
  amended_.insert(amended_.end(), part.amended_.begin(), part.amended_.end());
}

void MemoryDraft::build_on(const Ref& root) {
  finish(root);
  change_.recycle();
  composing_ = true;
}

void MemoryDraft::finish(const Ref& root) {
  hash_parents();
  boost::unordered_flat_set<const Page*> made(added_.begin(), added_.end());
  // Looking a page up is cheaper than reading its maker, which would miss the processor's cache for every
  // child.
  drop_replaced(
      pages(), {{root_}, {root}}, change_, [&](const Ref& ref) { return made.erase(ref.unsaved()) != 0; },
      amended_);
  for (const Page* unused : made) change_.drop(Ref::to_unsaved(unused, 0));
  for (const Ref& old : amended_) change_.drop(old);
  root_ = root;
  added_.clear();
  amended_.clear();
}

}  // namespace tidemark
