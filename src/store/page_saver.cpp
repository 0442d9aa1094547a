#include "store/page_saver.h"

#include "base/per_thread.h"
#include "page/page_image.h"
#include "page/pending_leaf.h"
#include "store/disk/patch_base.h"

namespace tidemark {
namespace {

// A longer chain saves writes, and costs a read for each patch when it is not cached. The pages above the
// leaves nearly always are, and a leaf gets one patch. Both are measured in journal/stored-pages.md.
constexpr size_t kInteriorPatches = 8;
// A smaller patch is replaced by the next one, which then holds both changes.
constexpr size_t kSmallPatch = 160;

bool is_replaced(const Page& page, size_t patch_bytes, size_t whole_bytes) {
  return patch_bytes < std::max(kSmallPatch, page.is_leaf() ? whole_bytes / 5 : 0);
}

size_t room_for_patches(const Page& page, size_t whole_bytes) {
  return page.is_leaf() ? whole_bytes * kLeafPatchPercent / 100 : whole_bytes;
}

// Most pages of a bulk load have no predecessor, and trying to patch them would double their cost.
bool is_mostly_new(const Page& leaf, Version saved) {
  size_t old_cells = 0;
  for (size_t i = 0; i < leaf.count(); ++i) old_cells += leaf.stamp(i) <= saved ? 1 : 0;
  return 3 * old_cells < leaf.count();
}

// Whether it has taken many cells from the siblings of the parent's child. They would not fit in a patch, or
// make one that the next change cannot replace.
bool is_pooled(const Page& leaf, const Page& parent, size_t child) {
  const size_t first = child == 0 ? 0 : leaf.lower_bound(parent.key(child).str());
  const size_t end =
      child + 1 == parent.count() ? leaf.count() : leaf.lower_bound(parent.key(child + 1).str());
  return 5 * (end - first) < 4 * leaf.count();
}

}  // namespace

std::optional<Ref> PageSaver::predecessor(const Page& page) const {
  if (page.count() < 2) return std::nullopt;
  if (page.is_leaf() && is_mostly_new(page, saved_root_.birth)) return std::nullopt;
  const std::string key = page.key(page.count() / 2).str();
  for (Ref ref = saved_root_; page.is_leaf() || !ref.childless();) {
    if (ref.childless()) return ref;
    const PageHandle above = file_.load(ref, Access::kOfferIfFree);
    if (above->level() <= page.level())
      return above->level() == page.level() ? std::optional(ref) : std::nullopt;
    const size_t child = above->child_for(key);
    if (page.is_leaf() && above->level() == 1 && is_pooled(page, *above, child)) return std::nullopt;
    ref = above->ref(child);
    if (above->level() == page.level() + 1) return ref;
  }
  return std::nullopt;
}

bool PageSaver::is_unfit(uint64_t where) const {
  return avoided_.contains(file_.layout().segment_of(where)) || file_.is_rotten(where);
}

// Of the predecessor's records, those that a patch can build on, and the most bytes that it may then have.
PageSaver::Foundation PageSaver::choose_foundation(const Page& page, std::span<const uint64_t> chain) const {
  const auto bytes_of = [&](uint64_t where) { return file_.layout().extent(where).size; };
  if (is_unfit(chain.back())) return {};
  if (std::ranges::any_of(chain, std::bind_front(&PageSaver::is_unfit, this))) chain = chain.last(1);
  if (chain.size() > 1 && is_replaced(page, bytes_of(chain.front()), bytes_of(chain.back())))
    chain = chain.subspan(1);
  if (chain.size() > (page.is_leaf() ? 1 : kInteriorPatches)) return {};
  size_t room = room_for_patches(page, bytes_of(chain.back()));
  for (const uint64_t patch : chain.first(chain.size() - 1)) room -= std::min(room, bytes_of(patch));
  return {{chain.begin(), chain.end()}, room};
}

// It never waits for the disk, since writing the page whole costs less than that.
std::optional<PageSaver::Record> PageSaver::make_patch(const Page& page, const Ref& old, Bytes flat) const {
  // A leaf's one patch may be too large to be replaced whatever it builds on, which saves reading both.
  if (page.is_leaf() && old.patch() && !is_replaced(page, file_.layout().extent(old.where).size, page.size()))
    return std::nullopt;
  if (old.bare()) return std::nullopt;
  const PageHandle cached =
      page.is_interior() && !page.only_repointed ? file_.cache().find(old.place()) : PageHandle();
  if (page.only_repointed || (cached && cached->hash() == old.hash)) {
    const ChainPlaces chain = file_.records().trace(old.where, Access::kOfferIfFree);
    Foundation foundation = choose_foundation(page, {chain.data(), chain.size()});
    if (foundation.records.empty()) return std::nullopt;
    if (foundation.records.size() + 1 >= chain.size() &&
        (!cached || file_.records().cache().contains(Ref{.where = chain.back()}.place()))) {
      auto record = cached ? patch_record(old.where, *cached, flat, foundation.room)
                           : repointing_record(old.where, page, flat, foundation.room);
      return lay_on(std::move(foundation), old, std::move(record));
    }
  }
  Chain chain;
  if (!file_.records().read_chain(old.where, {Access::kOfferIfFree}, chain)) return std::nullopt;
  ChainPlaces places;
  for (const StoredRecord& record : chain) places.push_back(record.where);
  auto [records, room] = choose_foundation(page, {places.data(), places.size()});
  if (records.empty()) return std::nullopt;
  std::string& earlier_flat = per_thread<std::string, struct Earlier>();
  file_.records().expand(std::span(chain.data(), chain.size()).last(records.size()), earlier_flat);
  auto record = patch_record(records.front(), earlier_flat, flat, room);
  if (!record) return std::nullopt;
  return Record{std::move(*record), std::move(records)};
}

// Takes a patch on the old page. The foundation lacks at most the newest of that one's records.
std::optional<PageSaver::Record> PageSaver::lay_on(Foundation foundation, const Ref& old,
                                                   std::optional<std::string> record) const {
  if (record && foundation.records.front() != old.where) {
    const auto base = PatchBase::of(file_, old.where, Access::kOfferIfFree);
    record = base ? base->adapt(std::move(*record), foundation.room) : std::nullopt;
  }
  if (!record) return std::nullopt;
  return Record{std::move(*record), std::move(foundation.records)};
}

bool PageSaver::may_stack(const Page& pending) const {
  const auto [where, patches] = file_.recipe_of(pending);
  return PendingLeaf::of(pending).blind && patched_levels_ > 0 && stackable_.contains(where) &&
         (!Ref{.where = where}.patch() || height_with(where, patches.front()) != 0) &&
         file_.layout().extent(where).size != 0 && !file_.has_rot() && left_to_cleaner_(where);
}

void PageSaver::prefetch_for(std::span<const Ref> pages) const {
  std::vector<uint64_t> patched;
  for (const Ref& ref : pages) {
    if (!ref.unsaved()->pending() || may_stack(*ref.unsaved())) continue;
    const Ref base{.where = file_.recipe_of(*ref.unsaved()).where};
    if (is_unfit(base.where)) file_.records().prefetch(base.where);
    if (base.patch()) patched.push_back(base.where);
  }
  file_.records().prefetch_chains(std::move(patched), Links::kPatches);
}

void PageSaver::expect(std::span<const Ref> pages) const {
  boost::container::small_vector<uint64_t, RecordFile::kExpectedAtOnce> chains;
  for (const Ref& ref : pages) {
    const Page& page = *ref.unsaved();
    if (page.pending() && page.saved_where == 0) chains.push_back(file_.recipe_of(page).where);
  }
  file_.records().expect({chains.data(), chains.size()}, Links::kPatches);
}

std::optional<PageSaver::Record> PageSaver::try_whole(const Ref& pending, Access access) const {
  PageHandle leaf;
  try {
    leaf = file_.load(pending, access);
  } catch (const NotCached&) {
    return std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
  std::string flat;
  PageImage::flatten(*leaf, flat);
  return Record{whole_record(file_.records().codec(), *leaf, flat)};
}

// Its patch takes the place of the stored one, so the leaf is read only if that is no wait, or nothing else
// will do. Nothing if damage or the access prevents both.
std::optional<PageSaver::Record> PageSaver::record_of_pending(const Ref& ref, Access access) const {
  const Page& leaf = *ref.unsaved();
  const auto [where, patches] = file_.recipe_of(leaf);
  TIDEMARK_CHECK(patches.size() == 1);
  std::optional<Record> patch;
  bool small = false;
  try {
    const auto base = PatchBase::of(file_, where, access);
    if (!base && !waits_for_disk(access)) return std::nullopt;
    if (auto record = base ? base->adapt(patch_record(where, patches.front()), file_.geometry().page_size)
                           : std::nullopt) {
      // Dropping the stored leaf needs it again.
      if (!base->replaced.empty() && FileLayout::stack_height(where) == 0)
        file_.records().keep(where, base->replaced, std::nullopt);
      const size_t whole_bytes = file_.layout().extent(base->record.where).size;
      small = is_replaced(leaf, base->replaced.size(), whole_bytes) &&
              record->size() <= room_for_patches(leaf, whole_bytes);
      patch = Record{std::move(*record), file_.records().trace(base->record.where)};
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the cache may still have the leaf
  }
  const bool fit = patch && patched_levels_ > 0 &&
                   std::ranges::none_of(patch->earlier, std::bind_front(&PageSaver::is_unfit, this));
  if (fit && small) return patch;
  std::optional<Record> whole = try_whole(ref, fit ? Access::kOfferIfFree : access);
  return whole || !(fit || waits_for_disk(access)) ? std::move(whole) : std::move(patch);
}

// Unread records cannot be counted, so the leaf keeps the count of the one that it replaced. Only one leaf
// can.
bool PageSaver::save_unread(const Ref& pending) {
  const Page& leaf = *pending.unsaved();
  const auto [where, patches] = file_.recipe_of(leaf);
  const std::lock_guard lock(mutex_);
  if (inherited_.contains(where)) return false;
  leaf.saved_where = sink_.add_patch(leaf, pending.birth, patch_record(where, patches.front()),
                                     height_with(where, patches.front()));
  inherited_.insert(where);
  return true;
}

void PageSaver::save_pending(const Ref& ref) {
  const Page& leaf = *ref.unsaved();
  std::optional<Record> record;
  if (may_stack(leaf)) {
    record = record_of_pending(ref, Access::kOfferIfFree);
    if (!record && save_unread(ref)) return;
  }
  if (!record) record = record_of_pending(ref, Access::kOnce);
  if (record)
    return add(ref, std::move(*record), false,
               file_.records().age_since(PendingLeaf::of(leaf).busy_since, ref.birth));
  met_damage_ = true;
  // The disk may yet recover, so the patch goes on top of what cannot be read.
  if (!save_unread(ref))
    leaf.saved_where = Ref::kChildless | FileLayout::lost(load_fixed<uint32_t>(bytes_of(leaf.hash()).data()));
}

void PageSaver::save(const Ref& ref) {
  const Page& page = *ref.unsaved();
  static_cast<void>(page.hash());
  if (page.pending()) return save_pending(ref);
  // Only the cleaner and repairs save an old leaf, and both want it to need none of its old records.
  const bool cold = page.ref_count() == 0 && ref.birth <= saved_root_.birth;
  const bool may_patch = !cold && page.level() < patched_levels_;
  std::string flat;
  PageImage::flatten(page, flat);
  std::optional<Version> age;
  std::optional<Record> record;
  try {
    if (const std::optional<Ref> old = may_patch ? predecessor(page) : std::nullopt) {
      age = file_.records().age_of(page, old->birth);
      record = make_patch(page, *old, flat);
    }
  } catch (const NotCached&) {  // NOLINT(bugprone-empty-catch): it is written whole
  } catch (const Error&) {      // NOLINT(bugprone-empty-catch): likewise
  }
  add(ref, record ? std::move(*record) : Record{whole_record(file_.records().codec(), page, flat)}, cold,
      age);
}

void PageSaver::add(const Ref& ref, Record record, bool cold, std::optional<Version> age) {
  if (!record.earlier.empty()) {
    // Patches are so small that they stay in the cache for longer than that.
    file_.records().renew(record.earlier.back(), *age);
    const std::lock_guard lock(mutex_);
    built_on_.insert(record.earlier.begin(), record.earlier.end());
  }
  const Page& page = *ref.unsaved();
  page.saved_where = sink_.add(
      {page, ref.birth, std::move(record.bytes), {record.earlier.data(), record.earlier.size()}, cold, age});
  if (page.is_interior() && !record.earlier.empty())
    file_.records().cache().chains().add(page.saved_where, {record.earlier.data(), record.earlier.size()});
}

}  // namespace tidemark
