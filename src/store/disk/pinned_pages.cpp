#include "store/disk/pinned_pages.h"

namespace tidemark {
namespace {

// It can come on top of the cache. A cache that is many times larger keeps what was just read anyway.
constexpr size_t kMostPinnedBytes = size_t{64} << 20;

}  // namespace

PinnedPages::Pin::~Pin() {
  std::vector<PageHandle> freed;  // after the lock
  const std::lock_guard lock(table_->mutex_);
  for (const Place place : places_) {
    const auto found = table_->pages_.find(place);
    if (--found->second.pins != 0) continue;
    freed.push_back(std::move(found->second.page));
    table_->pages_.erase(found);
  }
  table_->any_ = !table_->pages_.empty();
}

void PinnedPages::Pin::add(const LoadedPages& pages) {
  const std::lock_guard lock(table_->mutex_);
  for (const auto& [place, page] : pages) {
    if (table_->pages_.size() * page->size() >= kMostPinnedBytes) break;
    // The pages further up are needed so often that they stay in the cache.
    if (page->level() > 1) continue;
    Pinned& pinned = table_->pages_[place];
    pinned = {page, pinned.pins + 1};
    places_.push_back(place);
  }
  table_->any_ = !table_->pages_.empty();
}

PageHandle PinnedPages::find(Place place) {
  if (!any_.load(std::memory_order_relaxed)) return {};
  const std::lock_guard lock(mutex_);
  const auto found = pages_.find(place);
  return found == pages_.end() ? PageHandle() : found->second.page;
}

void PinnedPages::forget(Place place) {
  if (!any_) return;
  const std::lock_guard lock(mutex_);
  if (const auto found = pages_.find(place); found != pages_.end()) found->second.page = {};
}

}  // namespace tidemark
