#include "store/tree/leaf_patcher.h"

#include "base/byte_patch.h"
#include "base/hash_lanes.h"
#include "base/per_thread.h"
#include "page/page_image.h"
#include "page/page_pool.h"
#include "page/page_writer.h"
#include "page/pending_leaf.h"

namespace tidemark {
namespace {

// A leaf that is at hand stays whole once its patch is this part of a page. It will be saved whole, and it
// changes so often that the cache would keep it anyway.
constexpr size_t kPatchesPerPage = 4;
// A leaf whose last few changes span more versions than this for each page of the cache would only push out
// those that are changed sooner: journal/blind-steps.md.
constexpr Version kPatchVersionsPerCachedPage = 16;
constexpr size_t kHashedTogether = 4 * kHashLanes;

}  // namespace

PageHandle patched_leaf(const Page& held, const PatchedLeaf& leaf) {
  Page* page = PagePool::take(held.size());
  PageHandle built = PageHandle::adopt(page);
  auto& [from, to] = per_thread<std::pair<std::string, std::string>, struct Flats>();
  if (held.ref_count() > 0) fail(Code::kCorrupt, "a patch builds on a leaf with a large value");
  PageImage::flatten(held, from);
  if (!apply_byte_patch(from, leaf.patch, held.size(), to) ||
      !PageImage::from_flat(to, {leaf.birth, leaf.hash}, *page) || !page->is_leaf() || page->ref_count() > 0)
    fail(Code::kCorrupt, "a patch does not make the leaf that it names");
  return built;
}

std::optional<Ref> LeafPatcher::add(PatchedLeaf& leaf) {
  if (unhashed_.size() >= kHashedTogether) flush();
  const Page* held = leaf.held.unsaved();
  const bool replayed_blind = held == nullptr || file_.is_captured(*held);
  std::optional<Ref> made;
  if (leaf.held.childless())
    file_.cache().erase(held != nullptr ? PageFile::cache_place(*held) : leaf.held.place());
  if (leaf.held.childless() && (held != nullptr || !leaf.held.bare())) made = add_pending(leaf);
  if (!made && !leaf.built && held != nullptr && !held->pending() && held->ref_count() == 0)
    leaf.built = patched_leaf(*held, leaf);
  if (!made && leaf.built) made = add_whole(*leaf.built, leaf.birth);
  if (made && leaf.amends && replayed_blind) change_.note_patched();
  return made;
}

std::optional<Ref> LeafPatcher::add_pending(PatchedLeaf& leaf) {
  const size_t page_size = file_.geometry().page_size;
  const size_t most_bytes =
      PendingLeaf::most_patch_bytes(leaf.built ? page_size / kPatchesPerPage : page_size);
  if (leaf.patch.size() > most_bytes) return std::nullopt;
  PendingLeaf fields{.stored = leaf.held.where, .earlier = leaf.held.unsaved(), .built = leaf.built.get()};
  Bytes patch = leaf.patch;
  std::string joined;
  if (fields.earlier != nullptr && !file_.is_captured(*fields.earlier)) {
    const PendingLeaf& held = PendingLeaf::of(*fields.earlier);
    patch = joined = join_byte_patches(held.patch(), patch);
    if (patch.size() > most_bytes) return std::nullopt;
    fields.stored = held.stored;
    fields.earlier = held.earlier;
  }
  if (fields.earlier != nullptr && file_.is_saved(*fields.earlier))
    fields.stored = std::exchange(fields.earlier, nullptr)->saved_where;
  if (leaf.built && file_.is_rotten(fields.stored)) return std::nullopt;
  fields.blind = !leaf.built;
  if (fields.blind)
    change_.note_blind(file_.records().clock().between(leaf.held.birth, leaf.birth) >
                       file_.most_cached_leaves());
  fields.busy_since = busy_since(leaf);
  Page* page = file_.small_frames().take(PendingLeaf::image_bytes(patch));
  change_.take_pending(PendingLeaf::make(page, fields, patch, leaf.hash));
  if (leaf.built) {
    unhashed_.push_back(page);
    built_.emplace_back(page, std::move(leaf.built));
  }
  return Ref::to_pending(page, leaf.birth);
}

Ref LeafPatcher::add_whole(const Page& built, Version birth) {
  Page* page = change_.make_page();
  PageWriter(*page).copy(built);
  unhashed_.push_back(page);
  return Ref::to_unsaved(page, birth);
}

Version LeafPatcher::busy_since(const PatchedLeaf& leaf) const {
  constexpr Version kChanges = RecordFile::kChangesInAge;
  const Version last = std::min(leaf.held.birth, leaf.birth);
  const Page* held = leaf.held.unsaved();
  const CommitClock& clock = file_.records().clock();
  const uint64_t interval = clock.between(last, leaf.birth);
  // Without its stamps, each change is taken to push one of the usual interval out of the count.
  const Version age = leaf.built        ? file_.records().age_of(*leaf.built, last)
                      : held != nullptr ? interval + clock.between(PendingLeaf::of(*held).busy_since, last) /
                                                         kChanges * (kChanges - 1)
                                        : kChanges * interval;
  return clock.before(leaf.birth, age);
}

void LeafPatcher::flush() {
  hasher_.hash_each(unhashed_);
  unhashed_.clear();
  const Version oldest = kPatchVersionsPerCachedPage * file_.page_budget_bytes() / file_.geometry().page_size;
  for (auto& [pending, built] : built_) {
    PendingLeaf::part_from_built(*pending);
    if (file_.records().age_since(PendingLeaf::of(*pending).busy_since, 0) < oldest)
      file_.cache().insert(PageFile::cache_place(*pending), std::move(built));
  }
  built_.clear();
}

}  // namespace tidemark
