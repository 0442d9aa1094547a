#include "store/page_saver.h"

#include "page/page_image.h"
#include "store/disk/record.h"

namespace tidemark {
namespace {

// A longer chain saves writes, and costs a read for each patch when it is not cached. The pages above the
// leaves nearly always are. Both are measured in journal/stored-pages.md.
constexpr size_t kLeafPatches = 1;
constexpr size_t kInteriorPatches = 8;
// A smaller patch is replaced by the next one, which then holds both changes.
constexpr size_t kSmallPatch = 160;
// Of its whole record, the most that the patches of a leaf may come to.
constexpr size_t kLeafPercent = 60;

// Most pages of a bulk load have no predecessor, and trying to patch them would double their cost.
bool is_mostly_new(const Page& leaf, Version saved) {
  size_t old_cells = 0;
  for (size_t i = 0; i < leaf.count(); ++i) old_cells += leaf.stamp(i) <= saved ? 1 : 0;
  return 3 * old_cells < leaf.count();
}

}  // namespace

std::optional<Ref> PageSaver::predecessor(const Page& page) const {
  if (page.level() == Page::kValueLevel || is_written_twice(page) || page.count() < 2) return std::nullopt;
  if (page.is_leaf() && is_mostly_new(page, saved_root_.birth)) return std::nullopt;
  const std::string key = page.key(page.count() / 2).str();
  for (Ref ref = saved_root_; page.is_leaf() || !ref.childless();) {
    if (ref.childless()) return ref;
    const PageHandle above = file_.load(ref, Access::kKeepIfPrompt);
    if (above->level() <= page.level())
      return above->level() == page.level() ? std::optional(ref) : std::nullopt;
    ref = above->ref(above->child_for(key));
    if (above->level() == page.level() + 1) return ref;
  }
  return std::nullopt;
}

// It never waits for the disk, since writing the page whole costs less than that.
std::optional<std::string> PageSaver::make_patch(const Page& page, Bytes flat, ChainPlaces& earlier,
                                                 std::optional<Version>& age) try {
  const std::optional<Ref> old = predecessor(page);
  if (old) age = file_.records().age_of(page, old->birth);
  Chain whole_chain;
  if (!old || old->bare() || !file_.records().read_chain(old->where, {Access::kKeepIfPrompt}, whole_chain))
    return std::nullopt;
  std::span<const StoredRecord> chain(whole_chain.data(), whole_chain.size());
  const auto unfit = [&](const StoredRecord& record) {
    return avoided_.contains(file_.layout().segment_of(record.where)) || file_.is_rotten(record.where);
  };
  if (unfit(chain.back())) return std::nullopt;
  if (std::ranges::any_of(chain, unfit)) chain = chain.last(1);
  if (chain.size() > 1 && chain.front().bytes.size() < kSmallPatch) chain = chain.subspan(1);
  if (chain.size() > (page.is_leaf() ? kLeafPatches : kInteriorPatches)) return std::nullopt;

  size_t room = chain.back().bytes.size() * (page.is_leaf() ? kLeafPercent : 100) / 100;
  for (const StoredRecord& patch : chain.first(chain.size() - 1)) room -= std::min(room, patch.bytes.size());
  thread_local std::string earlier_flat;
  file_.records().expand(chain, earlier_flat);
  auto patch = patch_record(chain.front().where, earlier_flat, flat, room);
  if (!patch) return std::nullopt;
  file_.records().keep(chain, age);
  for (const StoredRecord& record : chain) earlier.push_back(record.where);
  const std::lock_guard lock(mutex_);
  built_on_.insert(earlier.begin(), earlier.end());
  return patch;
} catch (const NotCached&) {
  return std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

void PageSaver::save(const Ref& ref) {
  const Page& page = *ref.unsaved();
  static_cast<void>(page.hash());
  std::string flat;
  PageImage::flatten(page, flat);
  // Only the cleaner and repairs save an old leaf, and both want it to need none of its old records.
  const bool cold = page.ref_count() == 0 && ref.birth <= saved_root_.birth;
  ChainPlaces earlier;
  std::optional<Version> age;
  std::optional<std::string> patch = cold ? std::nullopt : make_patch(page, flat, earlier, age);
  std::string record = patch ? std::move(*patch) : whole_record(file_.records().codec(), page, flat);
  page.saved_where =
      sink_.add({page, ref.birth, std::move(record), {earlier.data(), earlier.size()}, cold, age});
}

}  // namespace tidemark
