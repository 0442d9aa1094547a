#include "store/disk/page_file.h"
#include "store/disk/read_count.h"

#include <ranges>

#include "base/byte_patch.h"
#include "base/per_thread.h"
#include "base/prefetch.h"
#include "page/page_image.h"
#include "page/page_pool.h"
#include "page/pending_leaf.h"
#include "store/tree/listed_tree.h"

namespace tidemark {
namespace {

constexpr unsigned kTrimsBeforeGrowth = 8;
constexpr uint64_t kPromptReadsPerRecordKept = 16;
// Its header, and most often all of a pending leaf.
constexpr size_t kUnsavedStartBytes = 4 * sizeof(Page);
constexpr size_t kMostRotten = 16 * PageFile::kMaxSuspects;

// With its entries in the cache and in the pool.
size_t bytes_per_page(Geometry geometry) { return geometry.page_size + sizeof(Page) + 96; }

// The indexes of a large cache grow by doubling, and can then pass their share by more than a node's
// allowance.
size_t usable(size_t cache_bytes) {
  constexpr size_t kLargeCache = size_t{512} << 20;
  return cache_bytes - (cache_bytes - std::min(cache_bytes, kLargeCache)) / 24;
}

// The share of the cache that is for records. A cache that is large for its database is better spent on
// pages, which need no unpacking, and on longer intervals between checkpoints: journal/stored-pages.md.
// Once the pages have ample room, the share rises sooner: journal/cheap-checkpoints.md.
double records_share(uint64_t cache_bytes, uint64_t ample_page_bytes, uint64_t page_bytes,
                     uint64_t stored_bytes) {
  const auto in_caches = [&](uint64_t bytes) {
    return static_cast<double>(bytes) / static_cast<double>(cache_bytes + 1);
  };
  const double excess = in_caches(stored_bytes) - 1.5;
  const double wanted = std::max(excess / 4, std::min(excess / 1.5, 1 - in_caches(ample_page_bytes)));
  const bool compresses = 2 * stored_bytes < page_bytes;
  return std::clamp(wanted, 0.0, compresses ? 0.7 : 0.15);
}

// A step's size follows the load, and not the cache. With room for only one, each would wait for a
// checkpoint: journal/scattered-changes.md.
size_t left_by_steps(size_t cache_bytes, size_t step_bytes) {
  constexpr size_t kSteps = 4;
  constexpr size_t kMostBytes = size_t{32} << 20;
  return cache_bytes - std::min({kSteps * step_bytes, kMostBytes, cache_bytes / 5 * 4});
}

// What a load leaves in the caches, if it uses them. An interior page is always inserted.
struct Caching {
  enum class Leaf : uint8_t { kSkip, kOffer, kInsert };
  enum class Records : uint8_t {
    kAll,
    // What the system has in memory gains little here, and clients could ask for it fast enough to keep
    // changes waiting for the cache's locks.
    kOfFewLeaves,
    kPatches,  // which are small, and are needed again when their page is dropped
  };

  Leaf leaf = Leaf::kSkip;
  Records records = Records::kAll;
  bool passing = false;  // as in PageCache::insert
};

constexpr Caching caching_of(Access access) {
  using enum Caching::Leaf;
  using enum Caching::Records;
  switch (access) {
    case Access::kKeep:
    case Access::kKeepIfPrompt:
      return {kInsert, kAll};
    case Access::kOffer:
    case Access::kCachedOnly:
      return {kOffer, kAll};
    case Access::kOfferIfPrompt:
    case Access::kOfferIfFree:
      return {kOffer, kOfFewLeaves};
    case Access::kOnce:
    case Access::kToAmendOnce:
      return {kSkip, kPatches, true};
    case Access::kToAmend:
    case Access::kToAmendIfPrompt:
    case Access::kFromFile:
    case Access::kFromDisk:
      break;
  }
  return {kSkip, kAll};
}

}  // namespace

PageFile::PageFile(File& file, Health& health, Geometry geometry, size_t cache_bytes, const SegmentUse& used,
                   Salt first_salt, size_t ample_page_bytes)
    : file_(file),
      health_(health),
      geometry_(geometry),
      cache_bytes_(usable(cache_bytes)),
      ample_page_bytes_(ample_page_bytes),
      cache_(cache_bytes_ / bytes_per_page(geometry)),
      records_(file, health, geometry, cache_bytes, first_salt),
      space_(file, health, FileLayout(geometry), used.segments(),
             std::bind_front(&PageFile::forget_rot, this)) {
  records_.salts().learn(used);
  note_saved(used);
}

void PageFile::note_saved(const SegmentUse& used) {
  saved_pages_ = used.pages();
  saved_bytes_ = used.bytes();
  const double share =
      records_share(allowed_bytes_, ample_page_bytes_, used.pages() * geometry_.page_size, used.bytes());
  const auto wanted = std::min(static_cast<size_t>(share * static_cast<double>(allowed_bytes_)),
                               left_by_steps(allowed_bytes_, step_pages_ * geometry_.page_size));
  // A small change is ignored, since any copies all records.
  if (std::max<size_t>(wanted, records_bytes_) - std::min<size_t>(wanted, records_bytes_) >
      cache_bytes_ / 64) {
    // The pages must first give that memory back, which the pool would otherwise put off for a minute.
    const bool waits = wanted > records_bytes_ && cache_.size() != 0;
    records_.cache().set_capacity(waits ? records_bytes_.load() : wanted);
    records_bytes_ = wanted;
    if (waits) trims_left_ = kTrimsBeforeGrowth;
  }
  if (trims_left_ == 0) return;
  cache_.compact(geometry_.page_size);
  PagePool::trim(1);
  if (--trims_left_ > 0) return;
  cache_.shrink_index();
  records_.cache().set_capacity(records_bytes_);
}

void PageFile::count_written(const Ref& ref) {
  pages_written_ += ref.copies();
  if (ref.patch()) return;
  ++whole_pages_written_;
  whole_bytes_written_ += layout().extent(ref.where).size * ref.copies();
}

uint64_t PageFile::usual_record_bytes() const {
  // A few pages say nothing of the next ones.
  constexpr uint64_t kAssumedFull = 16;
  const uint64_t bytes = saved_bytes_ + whole_bytes_written_ + kAssumedFull * geometry_.page_size;
  return std::min<uint64_t>(bytes / (saved_pages_ + whole_pages_written_ + kAssumedFull) + 1,
                            geometry_.page_size);
}

void PageFile::reserve(size_t pages) {
  reserved_pages_.store(pages, std::memory_order_relaxed);
  cache_.reserve(pages + (cache_bytes_ - page_budget_bytes() + listed_bytes_) / bytes_per_page(geometry_));
}

void PageFile::set_listed(const ListedTree* tree) {
  listed_ = tree;
  listed_bytes_ = tree != nullptr ? tree->bytes() : 0;
}

void PageFile::limit_cache(size_t bytes) {
  const size_t allowed = std::min(usable(bytes), cache_bytes_);
  if (allowed_bytes_.exchange(allowed) != allowed) reserve(reserved_pages_);
}

PageHandle PageFile::read_copy(const Ref& ref, const Reading& reading, Chain& chain, Patches patches) const {
  if (!records_.read_chain(ref.where, reading, chain)) return {};
  Page* page = PagePool::take(geometry_.page_size);
  PageHandle handle = PageHandle::adopt(page);
  if (ref.bare()) return PageImage::from_bare(chain.front().bytes, ref, *page) ? handle : PageHandle();
  std::string& flat = per_thread<std::string, struct Flat>();
  try {
    records_.expand({chain.data(), chain.size()}, flat);
    for (const Bytes patch : patches | std::views::reverse) {
      std::string& earlier = per_thread<std::string, struct Earlier>();
      earlier.swap(flat);
      if (!apply_byte_patch(earlier, patch, geometry_.page_size, flat)) return {};
    }
  } catch (const Error&) {
    return {};
  }
  if (amends(reading.access) && ref.childless())
    return PageImage::unflatten(flat, *page) && page->is_leaf() && page->ref_count() == 0 ? handle
                                                                                          : PageHandle();
  return PageImage::from_flat(flat, ref, *page) ? handle : PageHandle();
}

PageHandle PageFile::read_any_copy(const Ref& ref, Access access, Chain& chain, Patches patches) const {
  PageHandle page;
  for (unsigned copy = 0; !page && copy < ref.copies(); ++copy) {
    page = read_copy(ref, {access, copy}, chain, patches);
    // Damage is left for the read that follows NotCached to count and report.
    if (!page && !waits_for_disk(access)) throw NotCached{};
    pages_read_.fetch_add(1, std::memory_order_relaxed);
    pages_read_by_this_thread.fetch_add(1, std::memory_order_relaxed);
    if (!page) ++bad_reads_;
  }
  // The system's copy may be the bad one, and the scrub would never find anything to repair.
  if (!page && access != Access::kFromDisk) page = read_copy(ref, {Access::kFromDisk}, chain, patches);
  if (access == Access::kFromDisk) note_rot(chain, !page);
  const auto rotten = [&](const StoredRecord& record) { return is_rotten(record.where); };
  if (page && (access != Access::kFromFile || std::ranges::none_of(chain, rotten))) return page;
  fail(Code::kCorrupt,
       "the data file is damaged at byte {}; read from another node until it has been repaired",
       layout().extent(chain.back().where).offset);
}

Recipe PageFile::recipe_of(const Page& pending) const {
  Recipe recipe;
  for (const Page* page = &pending; page != nullptr; page = PendingLeaf::of(*page).earlier) {
    if (is_saved(*page)) {
      recipe.where = page->saved_where;
      break;
    }
    recipe.where = PendingLeaf::of(*page).stored;
    recipe.patches.push_back(PendingLeaf::of(*page).patch());
  }
  return recipe;
}

PageHandle PageFile::load(const Ref& ref, Access access) const {
  const Page* unsaved = ref.unsaved();
  if (unsaved != nullptr && !ref.childless()) {
    unsaved->prefetch_start();
    return PageHandle::borrow(unsaved);
  }
  if (const Page* built = unsaved != nullptr ? PendingLeaf::of(*unsaved).built : nullptr)
    return PageHandle::share(built);
  const Place place = unsaved != nullptr ? cache_place(*unsaved) : ref.place();
  const Digest& hash = unsaved != nullptr ? unsaved->hash() : ref.hash;
  const Caching caching = caching_of(access);
  if (PageHandle page = uses_cache(access) ? cache_.find(place) : PageHandle();
      page && page->hash() != hash) {
    cache_.erase(place);
  } else if (page) {
    if (caching.leaf != Caching::Leaf::kSkip && !page->recently_used.load(std::memory_order_relaxed))
      page->recently_used.store(true, std::memory_order_relaxed);
    return page;
  }
  if (PageHandle page = uses_cache(access) ? pinned_->find(place) : PageHandle();
      page && page->hash() == hash)
    return page;
  Chain chain;
  const auto [where, patches] = unsaved != nullptr ? recipe_of(*unsaved) : Recipe{ref.where};
  const ListedTree* lists = lists_of(ref);
  PageHandle page = lists != nullptr ? lists->load(ref, access)
                                     : read_any_copy({ref.birth, hash, where}, access, chain,
                                                     {patches.data(), patches.size()});
  if (!uses_cache(access)) return page;
  if (page->is_interior() || caching.leaf == Caching::Leaf::kInsert) {
    cache_.insert(place, page, caching.passing);
  } else if (caching.leaf == Caching::Leaf::kOffer) {
    cache_.offer(place, page);
  }
  if (chain.empty()) return page;
  if (caching.records == Caching::Records::kPatches) chain.pop_back();
  if (caching.records != Caching::Records::kOfFewLeaves || page->is_interior() ||
      pages_read_ % kPromptReadsPerRecordKept == 0) {
    records_.keep({chain.data(), chain.size()});
  }
  return page;
}

PageHandle PageFile::load(const Ref& ref, DeviceReader& device) const {
  Chain chain;
  if (const Page* unsaved = ref.unsaved(); unsaved == nullptr || ref.childless()) {
    const auto [where, patches] = unsaved != nullptr ? recipe_of(*unsaved) : Recipe{ref.where};
    if (PageHandle page =
            read_copy({ref.birth, hash_of(ref), where}, {.access = Access::kFromDisk, .device = &device},
                      chain, {patches.data(), patches.size()})) {
      pages_read_.fetch_add(1, std::memory_order_relaxed);
      return page;
    }
  }
  return load(ref, Access::kFromDisk);
}

std::optional<Place> PageFile::place_in_cache(const Ref& ref) {
  if (ref.unsaved() == nullptr) return ref.place();
  return ref.childless() ? std::optional(cache_place(*ref.unsaved())) : std::nullopt;
}

std::optional<uint64_t> PageFile::to_read(const Ref& ref) const {
  const std::optional<Place> place = place_in_cache(ref);
  if (!place || cache_.prefetch(*place) || pinned_->find(*place)) return std::nullopt;
  if (const ListedTree* lists = lists_of(ref))
    return lists->first_to_read(ref).and_then(std::bind_front(&PageFile::to_read, this));
  return ref.unsaved() == nullptr ? ref.where : recipe_of(*ref.unsaved()).where;
}

void PageFile::expect_in_cache(std::span<const Ref> refs) const {
  for (const Ref& ref : refs) {
    if (const Page* page = ref.unsaved()) prefetch_memory(page, kUnsavedStartBytes);
  }
  for (const Ref& ref : refs) {
    if (const std::optional<Place> place = place_in_cache(ref)) cache_.expect(*place);
  }
}

void PageFile::expect(std::span<const Ref> refs) const {
  expect_in_cache(refs);
  boost::container::small_vector<uint64_t, RecordFile::kExpectedAtOnce> chains;
  for (const Ref& ref : refs) {
    if (const auto where = to_read(ref)) chains.push_back(*where);
  }
  records_.expect({chains.data(), chains.size()}, Links::kAll);
}

void PageFile::expect_to_drop(std::span<const uint64_t> pages) const {
  for (const uint64_t where : pages) cache_.expect(Ref{.where = where}.place());
  records_.expect(pages, Links::kPatches);
  for (const uint64_t where : pages) cache_.prefetch(Ref{.where = where}.place());
}

void PageFile::prefetch(const Ref& ref) const {
  if (const auto where = to_read(ref)) records_.prefetch(*where);
}

void PageFile::prefetch_all(std::span<const Ref> refs) const {
  std::vector<uint64_t> wanted;
  in_runs(refs, RecordFile::kExpectedAtOnce, [&](std::span<const Ref> run) {
    expect_in_cache(run);
    for (const Ref& ref : run) {
      if (const auto where = to_read(ref)) wanted.push_back(*where);
    }
  });
  records_.prefetch_chains(std::move(wanted));
}

ChainPlaces PageFile::count(const Ref& ref, SegmentUse& use, Access access) {
  ChainPlaces chain = records_.trace(ref.where, access);
  count(chain, ref.birth, use);
  return chain;
}

void PageFile::count(const ChainPlaces& chain, Version birth, SegmentUse& use) {
  // A place comes from a pointer that only a checksum covers, and must not size the count.
  if (!std::ranges::all_of(chain,
                           [&](uint64_t where) { return space_.may_hold(layout().segment_of(where)); }))
    fail(Code::kCorrupt, "a page lies in free space, at byte {}", layout().extent(chain.front()).offset);
  use.add_page({chain.data(), chain.size()}, birth);
}

bool PageFile::has_bad_copy(const Ref& ref, bool mend) {
  if (ref.unsaved() != nullptr || ref.copies() == 1) return false;
  std::array<Chain, 2> copies;
  const bool first = static_cast<bool>(read_copy(ref, {Access::kFromDisk, 0}, copies[0]));
  const bool second = static_cast<bool>(read_copy(ref, {Access::kFromDisk, 1}, copies[1]));
  if (first == second) return false;
  ++bad_reads_;
  if (mend && !health_.failed()) {
    std::string blocks = std::move(copies.at(first ? 0 : 1).front().bytes);
    blocks.resize(layout().whole_blocks(blocks.size()));
    try {
      records_.write(layout().extent(ref.where, first ? 1 : 0).offset, blocks);
      records_.sync();
    } catch (const Error&) {
      // The good copy still serves, and Health has any failure that lasts.
      health_.forget_full(Health::Writer::kPages);
    }
  }
  return true;
}

void PageFile::note_rot(const Chain& chain, bool rotten) const {
  if (!rotten && !any_rotten_) return;
  const std::lock_guard lock(damage_mutex_);
  for (const StoredRecord& record : chain) {
    const std::pair place(layout().segment_of(record.where), Ref{.where = record.where}.place());
    if (!rotten) rotten_.erase(place);
    if (rotten && rotten_.size() < kMostRotten) rotten_.insert(place);
  }
  any_rotten_ = !rotten_.empty();
}

bool PageFile::is_rotten(uint64_t where) const {
  if (!any_rotten_) return false;
  const std::lock_guard lock(damage_mutex_);
  return rotten_.contains({layout().segment_of(where), Ref{.where = where}.place()});
}

void PageFile::drop_cached_copies() {
  file_.drop_cached_copy();
  const std::lock_guard lock(damage_mutex_);
  rotten_.clear();
}

void PageFile::forget(const Ref& added) {
  // The hash tells a page without pointers from any other.
  if (!added.childless()) cache_.erase(added.place());
  records_.cache().erase(added.place());
  if (added.patch() && !added.childless()) records_.cache().chains().erase(added.place());
}

void PageFile::forget_rot(Segment segment) {
  if (!any_rotten_) return;
  const std::lock_guard lock(damage_mutex_);
  rotten_.erase(rotten_.lower_bound({segment, 0}), rotten_.lower_bound({segment + 1, 0}));
  any_rotten_ = !rotten_.empty();
}

void PageFile::suspect(Bytes key) {
  const std::lock_guard lock(damage_mutex_);
  if (suspects_.size() < kMaxSuspects) suspects_.emplace(key);
}

void PageFile::add_lender(const std::shared_ptr<const Snapshot>& mended) {
  const std::lock_guard lock(damage_mutex_);
  std::erase_if(lenders_, [](const auto& lender) { return lender.expired(); });
  lenders_.insert(lenders_.begin(), mended);
}

std::vector<std::shared_ptr<const Snapshot>> PageFile::lenders() const {
  std::vector all{newest_()};
  const std::lock_guard lock(damage_mutex_);
  for (const auto& lender : lenders_) {
    if (auto held = lender.lock()) all.push_back(std::move(held));
  }
  return all;
}

std::set<std::string> PageFile::take_suspects() {
  const std::lock_guard lock(damage_mutex_);
  return std::exchange(suspects_, {});
}

}  // namespace tidemark
