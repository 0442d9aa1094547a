#include "store/disk/page_file.h"

#include "page/page_image.h"
#include "page/page_pool.h"

namespace tidemark {
namespace {

// Further damage is found again by the scrub, once this much has been repaired.
constexpr size_t kMaxSuspects = 4096;
// Shorter holes cost the file system an extent each, and a busy store soon fills them again.
constexpr uint64_t kShortestBusyHole = 8;
constexpr size_t kHolesPerCall = 256;

}  // namespace

PageFile::PageFile(File& file, Health& health, Geometry geometry, size_t cache_bytes, PlaceSet taken)
    : file_(file),
      health_(health),
      geometry_(geometry),
      cache_(cache_bytes / (geometry.page_size + sizeof(Page))),
      taken_(std::move(taken)),
      places_in_file_(file.size() / geometry.page_size) {
  taken_.insert(0, kFirstPlace);
  for (Place place = taken_.next_absent(0); place < places_in_file_; place = taken_.next_absent(place + 1)) {
    spare_.insert(place);
  }
}

PageHandle PageFile::read_copy(const Ref& ref, unsigned copy, Access access) const {
  Page* page = PagePool::take(geometry_.page_size);
  PageHandle handle = PageHandle::adopt(page);
  pages_read_.fetch_add(1, std::memory_order_relaxed);
  try {
    const uint64_t offset = (ref.place() + copy) * page->size();
    const std::span into = PageImage::buffer(*page);
    const size_t read =
        access == Access::kFromDisk ? file_.read_from_device(offset, into) : file_.read(offset, into);
    if (read == page->size() && PageImage::check(*page, ref)) return handle;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): an unreadable page is repaired like a wrong one
  }
  ++bad_reads_;
  return {};
}

// Damage is left for the read that follows NotCached to count and report.
PageHandle PageFile::read_promptly(const Ref& ref) const {
  Page* page = PagePool::take(geometry_.page_size);
  PageHandle handle = PageHandle::adopt(page);
  if (!file_.read_if_in_memory(ref.place() * page->size(), PageImage::buffer(*page)) ||
      !PageImage::check(*page, ref)) {
    throw NotCached{};
  }
  pages_read_.fetch_add(1, std::memory_order_relaxed);
  return handle;
}

PageHandle PageFile::read_any_copy(const Ref& ref, Access access) const {
  for (unsigned copy = 0; copy < ref.copies(); ++copy) {
    if (PageHandle page = read_copy(ref, copy, access)) return page;
  }
  fail(Code::kCorrupt,
       "page {} of the data file is damaged; read from another node until it has been repaired", ref.place());
}

PageHandle PageFile::load(const Ref& ref, Access access) const {
  if (const Page* page = ref.unsaved()) return PageHandle::borrow(page);
  const bool uncached = access == Access::kFromFile || access == Access::kFromDisk;
  if (!uncached) {
    if (PageHandle page = cache_.find(ref.place()); page && page->hash() == ref.hash) {
      if (access != Access::kOnce && !page->recently_used.load(std::memory_order_relaxed)) {
        page->recently_used.store(true, std::memory_order_relaxed);
      }
      return page;
    }
  }
  if (access == Access::kCachedOnly) throw NotCached{};
  PageHandle page = waits_for_disk(access) ? read_any_copy(ref, access) : read_promptly(ref);
  if (uncached) return page;
  const bool interior = !page->is_leaf() && page->level() != Page::kValueLevel;
  if (interior || access == Access::kKeep || access == Access::kKeepIfPrompt) {
    cache_.insert(ref.place(), page);
  } else if (access != Access::kOnce) {
    cache_.offer(ref.place(), page);
  }
  return page;
}

void PageFile::prefetch(const Ref& ref) const {
  if (ref.unsaved() != nullptr || cache_.find(ref.place())) return;
  file_.prefetch(ref.place() * geometry_.page_size, geometry_.page_size);
}

bool PageFile::has_bad_copy(const Ref& ref, bool mend) {
  if (ref.unsaved() != nullptr || ref.copies() == 1) return false;
  const PageHandle first = read_copy(ref, 0, Access::kFromDisk);
  const PageHandle second = read_copy(ref, 1, Access::kFromDisk);
  if (static_cast<bool>(first) == static_cast<bool>(second)) return false;
  if (mend && !health_.failed()) {
    std::string image(geometry_.page_size, '\0');
    PageImage::write(first ? *first : *second, ref.place(), image);
    try {
      write(ref.place() + (first ? 1 : 0), image);
      sync();
    } catch (const Error&) {
      // The good copy still serves, and Health has any failure that lasts.
      health_.forget_full(Health::Writer::kPages);
    }
  }
  return true;
}

Place PageFile::take(Place from, unsigned count) {
  const std::lock_guard lock(space_mutex_);
  Place place = taken_.next_absent(from);
  while (count == 2 && taken_.contains(place + 1)) place = taken_.next_absent(place + 1);
  taken_.insert(place, count);
  spare_.erase(place, count);
  return place;
}

void PageFile::take_all(const PlaceSet& places) {
  const std::lock_guard lock(space_mutex_);
  taken_.insert(places);
  spare_.erase(places);
}

void PageFile::release(Place first, uint64_t count) {
  for (Place place = first; place < first + count; ++place) cache_.erase(place);
  const std::lock_guard lock(space_mutex_);
  // A place comes from a page's pointer, which only a checksum covers.
  if (!taken_.contains(first)) return;
  taken_.erase(first, count);
  spare_.insert(first, count);
}

PlaceSet PageFile::taken() const {
  const std::lock_guard lock(space_mutex_);
  return taken_;
}

uint64_t PageFile::taken_count() const {
  const std::lock_guard lock(space_mutex_);
  return taken_.size();
}

uint64_t PageFile::spare_count() const {
  const std::lock_guard lock(space_mutex_);
  return spare_.size();
}

void PageFile::shrink(uint64_t spare) {
  std::unique_lock lock(space_mutex_);
  const uint64_t shortest = spare == 0 ? 1 : kShortestBusyHole;
  spare_after_shrink_ = spare == 0 ? 0 : std::min(spare_after_shrink_, spare_.size());
  if (spare_.size() <= std::max(spare, spare_after_shrink_) + taken_.size() / 32 + shortest) return;
  const PlaceSet candidates = spare_;
  const Place end = taken_.end();
  lock.unlock();

  PlaceSet returned;
  size_t holes = 0;
  health_.attempt(Health::Writer::kPages, [&] {
    if (end < places_in_file_) file_.truncate(end * geometry_.page_size);
    places_in_file_ = std::min<uint64_t>(places_in_file_, end);
    // The lowest places are taken first, so those are the ones to keep.
    uint64_t kept = 0;
    candidates.for_each_run([&](Place first, uint64_t count) {
      const uint64_t keep = first >= end ? 0 : std::min(count, spare - std::min(spare, kept));
      kept += keep;
      if (first < end && (count - keep < shortest || ++holes > kHolesPerCall)) return;
      if (first < end)
        file_.discard((first + keep) * geometry_.page_size, (count - keep) * geometry_.page_size);
      returned.insert(first + keep, count - keep);
    });
  });
  lock.lock();
  spare_.erase(returned);
  spare_after_shrink_ = holes > kHolesPerCall ? 0 : spare_.size();
}

void PageFile::write(Place first, Bytes images) {
  health_.attempt(Health::Writer::kPages, [&] { file_.write(first * geometry_.page_size, images); });
  const uint64_t pages = images.size() / geometry_.page_size;
  pages_written_ += pages;
  const std::lock_guard lock(space_mutex_);
  places_in_file_ = std::max<uint64_t>(places_in_file_, first + pages);
}

void PageFile::sync() {
  const std::lock_guard lock(sync_mutex_);
  health_.insist([&] { file_.sync(); });
}

void PageFile::suspect(Bytes key) {
  const std::lock_guard lock(suspects_mutex_);
  if (suspects_.size() < kMaxSuspects) suspects_.emplace(key);
}

std::set<std::string> PageFile::take_suspects() {
  const std::lock_guard lock(suspects_mutex_);
  return std::exchange(suspects_, {});
}

}  // namespace tidemark
