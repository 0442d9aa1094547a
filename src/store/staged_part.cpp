#include "store/staged_part.h"

#include "page/page_pool.h"
#include "page/page_writer.h"
#include "store/disk/patch_base.h"

namespace tidemark {
namespace {

// A patch is quicker to make than a whole record even if it is large. But it then takes much room beside its
// base in the cache, or else a second read: journal/cheap-staging.md.
struct PatchLimits {
  size_t new_cells_percent;  // of a page
  size_t patch_percent;      // of a whole record
};
constexpr PatchLimits kWithoutRecordCache{50, 60};
constexpr PatchLimits kWithRecordCache{12, 33};

constexpr uint64_t kVersionsPerCachedPage = 2;

PatchLimits limits_for(PageFile& file) {
  return file.records().has_cache() ? kWithRecordCache : kWithoutRecordCache;
}

}  // namespace

// The next steps would otherwise read and unpack most of them again. Where records are cached, they do for
// that, and the few pages that fit are needed for finishing.
FreshLeaves::FreshLeaves(PageFile& file, const Snapshot& base)
    : span_(file.page_budget_bytes() / file.geometry().page_size * kVersionsPerCachedPage),
      room_(file.records().has_cache()
                ? 0
                : static_cast<int64_t>(std::min(base.most_pages(), span_ / kVersionsPerCachedPage / 2))) {}

bool FreshLeaves::admit(Version birth) {
  if (room_ <= 0) return false;
  if (birth > newest_) newest_ = birth;
  return birth + span_ > newest_ && room_-- > 0;
}

StagedPart::StagedPart(Draft& whole, PageFile& file, PageSink& sink, Generation made, FreshLeaves& fresh)
    : whole_(whole),
      file_(file),
      sink_(sink),
      made_(made),
      fresh_(fresh),
      builder_(whole.pages(),
               [this](const auto& fill, Version birth) { return keep(fill, birth, nullptr); }) {}

Ref StagedPart::add_stored_leaf(std::span<const Cell> cells, Version birth, const StoredLeaf& leaf) {
  return TreeBuilder(pages(), [this, &leaf](const auto& fill,
                                            Version born) { return keep(fill, born, nullptr, &leaf); })
      .add_page(0, cells, birth, nullptr);
}

// The page was made from the cells, and is what gets hashed. So the given content must expand to just that.
std::string StagedPart::record_of(const Page& page, const StoredLeaf* given) {
  PageCodec& codec = file_.records().codec();
  if (given != nullptr && given->flat == flat_ && given->content.size() < flat_.size()) {
    if (const auto method = codec.adopt(given->dictionary)) return whole_record(*method, given->content);
  }
  return whole_record(codec, page, flat_);
}

bool StagedPart::may_patch(const Amended& held, size_t new_bytes) const {
  return !held.ref.bare() && !is_written_twice(held.page) &&
         100 * new_bytes <= limits_for(file_).new_cells_percent * held.page.size();
}

Ref StagedPart::amend_page(const Ref& held, const Page& page, std::span<const Amendment> amendments,
                           Version birth) {
  const Amended amended{held, page};
  if (!may_patch(amended, amendments.size() * cell_size(page.level(), {})))
    return builder_.amend_page(page, amendments, birth);
  return TreeBuilder(pages(),
                     [this, &amended](const auto& fill, Version born) { return keep(fill, born, &amended); })
      .amend_page(page, amendments, birth);
}

Ref StagedPart::amend_leaf(const Ref& held, const Page& page, const SplicedLeaf& leaf, Version birth) {
  const Amended amended{held, page};
  return keep([&](Page& made) { leaf.fill(made); }, birth,
              may_patch(amended, leaf.new_bytes()) ? &amended : nullptr);
}

// The patch takes the place of the stored ones if those are at hand, and otherwise goes on top of them.
std::optional<Ref> StagedPart::patch_leaf(PatchedLeaf leaf) {
  const uint64_t held = leaf.held.where;
  if (leaf.held.bare() || !leaf.held.childless() || file_.layout().extent(held).size == 0)
    return std::nullopt;
  RecordFile& records = file_.records();
  const Version age = records.age_since(leaf.held.birth, leaf.birth) * RecordFile::kChangesInAge;
  const unsigned height = file_.has_rot() ? 0 : height_with(held, leaf.patch);
  std::optional<std::string> record = patch_record(held, leaf.patch);
  const auto base = PatchBase::of(file_, held, height != 0 ? Access::kCachedOnly : Access::kOnce);
  if (base) record = base->adapt(std::move(*record), file_.geometry().page_size / 2);
  if (!record || (!base && height == 0)) return std::nullopt;
  return Ref{leaf.birth, leaf.hash,
             sink_.add_leaf_patch(leaf.birth, std::move(*record), base ? 0 : height, made_, age)};
}

Ref StagedPart::keep(const std::function<void(Page&)>& fill, Version birth, const Amended* held,
                     const StoredLeaf* given) {
  Page* page = PagePool::take(file_.geometry().page_size);
  PageHandle owner = PageHandle::adopt(page);
  fill(*page);
  page->maker = made_;
  if (page->ref_count() > 0) static_cast<void>(page->hash());
  PageImage::flatten(*page, flat_);
  std::optional<std::string> patch = held != nullptr ? patch_on(*held, *page, birth) : std::nullopt;
  page->saved_where = patch ? sink_.add_patch(*page, birth, std::move(*patch))
                            : sink_.add({*page, birth, record_of(*page, given)});
  const Ref unsaved = Ref::to_unsaved(page, birth);
  if (page->ref_count() == 0) {
    without_parent_.emplace(page, std::move(owner));
    return unsaved;
  }
  for (size_t i = 0; i < page->ref_count(); ++i) {
    const Ref child = page->ref(i);
    if (child.unsaved() == nullptr) continue;
    PageWriter(*page).set_ref(i, lasting(child));
    without_parent_.erase(child.unsaved());
  }
  const Ref ref = saved_ref(unsaved);
  // Finishing walks every new page that has pointers.
  if (page->level() != Page::kValueLevel) file_.cache().insert(ref.place(), owner);
  return ref;
}

Ref StagedPart::lasting(const Ref& ref) {
  const Ref saved = saved_ref(ref);
  if (const Page* page = ref.unsaved(); page != nullptr && page->is_leaf() && fresh_.admit(ref.birth))
    file_.cache().insert(saved.place(), PageHandle::share(page));
  return saved;
}

std::optional<std::string> StagedPart::patch_on(const Amended& held, const Page& page, Version birth) {
  const auto base = PatchBase::of(file_, held.ref.where, Access::kOnce);
  if (!base) return std::nullopt;
  const Ref& earlier = base->record;
  // The whole record of a page with many patches is not at hand, and such pages are mostly hashes.
  const size_t whole_bytes = earlier.patch() ? page.size() / 2 : file_.layout().extent(earlier.where).size;
  const size_t most_bytes = whole_bytes * limits_for(file_).patch_percent / 100;
  std::optional<std::string> patch = patch_record(held.ref.where, held.page, flat_, most_bytes);
  if (patch) patch = base->adapt(std::move(*patch), most_bytes);
  if (patch && page.is_leaf() && file_.records().has_cache())
    file_.records().renew(earlier.where, file_.records().age_of(page, birth));
  return patch;
}

}  // namespace tidemark
