#include "store/lifetimes.h"

#include <algorithm>

namespace tidemark {
namespace {

// Releasing a page is an atomic operation, so its misses of the processor's cache would not overlap.
constexpr size_t kPagesAhead = 8;

}  // namespace

Lifetimes::~Lifetimes() {
  collect();
  TIDEMARK_CHECK(leases_.empty() && "a snapshot outlived its store");
}

std::shared_ptr<Lease> Lifetimes::lease(Generation generation, Version version) {
  TIDEMARK_CHECK(leases_.empty() || leases_.back().generation_ <= generation);
  const auto position = leases_.emplace(leases_.end(), generation, version);
  std::shared_ptr<Lease> segments(&*position, [this, position](Lease*) { release(position); });
  position->segments_share_ = segments;
  return {&*position, [this, position, segments = std::move(segments)](Lease*) mutable {
            release(position);
            segments.reset();
          }};
}

void Lifetimes::release(Position lease) {
  const std::lock_guard lock(released_mutex_);
  released_.push_back(lease);
}

void Lifetimes::retire_memory(const Page* page) {
  leases_.back().pages_.push_back({page->maker, page});
  held_bytes_.store(held_bytes_.load(std::memory_order_relaxed) + page->footprint(),
                    std::memory_order_relaxed);
}

void Lifetimes::retire_segments(const std::vector<RetiredSegment>& segments, Generation generation) {
  const auto holder = std::find_if(leases_.rbegin(), leases_.rend(),
                                   [&](const Lease& lease) { return lease.generation_ < generation; });
  held_segments_ += segments.size();
  hand_over(holder == leases_.rend() ? nullptr : &*holder, segments);
}

void Lifetimes::hand_over(Lease* holder, const std::vector<RetiredSegment>& segments) {
  uint64_t kept = 0;
  for (const RetiredSegment& dead : segments) {
    if (holder != nullptr && dead.made <= holder->generation_) {
      holder->segments_.push_back(dead);
      ++kept;
    } else {
      space_.release(dead.segment);
      --held_segments_;
    }
  }
  if (kept != 0) count(holder->version_, kept, 0);
}

void Lifetimes::count(Version version, uint64_t more, uint64_t fewer) {
  const std::lock_guard lock(by_version_mutex_);
  uint64_t& segments = segments_by_version_[version];
  segments += more - fewer;
  if (segments == 0) segments_by_version_.erase(version);
}

std::vector<std::pair<Version, uint64_t>> Lifetimes::held_segments_by_version() const {
  const std::lock_guard lock(by_version_mutex_);
  return {segments_by_version_.begin(), segments_by_version_.end()};
}

void Lifetimes::visit_held_segments(const std::function<void(Segment, Version, Version)>& visit) const {
  std::map<Generation, Version> so_far;
  for (const Lease& lease : leases_) {
    so_far.emplace_hint(so_far.end(), lease.generation_, lease.version_);
    for (const RetiredSegment& held : lease.segments_)
      visit(held.segment, so_far.lower_bound(held.made)->second, lease.version_);
  }
}

bool Lifetimes::has_lease(Generation first, Generation end) const {
  const auto oldest = std::ranges::lower_bound(leases_, first, {}, &Lease::generation_);
  return oldest != leases_.end() && oldest->generation_ < end;
}

void Lifetimes::collect() {
  std::vector<Position> released;
  {
    const std::lock_guard lock(released_mutex_);
    released.swap(released_);
  }
  for (const Position lease : released) {
    if (std::exchange(lease->keeps_pages_, false)) {
      hand_over_pages(lease);
      continue;
    }
    if (!lease->segments_.empty()) count(lease->version_, 0, lease->segments_.size());
    hand_over(lease == leases_.begin() ? nullptr : &*std::prev(lease), lease->segments_);
    leases_.erase(lease);
  }
}

void Lifetimes::hand_over_pages(Position lease) {
  const auto older = std::find_if(std::reverse_iterator(lease), leases_.rend(),
                                  [](const Lease& each) { return each.keeps_pages_; });
  std::vector<Lease::DeadPage> pages = std::move(lease->pages_);
  uint64_t freed = 0;
  for (const Lease::DeadPage& dead : pages) {
    if (older != leases_.rend() && dead.made <= older->generation_) {
      older->pages_.push_back(dead);
    } else {
      pages[freed++] = dead;
    }
  }
  uint64_t bytes = 0;
  for (size_t i = 0; i < freed; ++i) {
    if (i + kPagesAhead < freed) __builtin_prefetch(pages[i + kPagesAhead].page, 1);
    bytes += pages[i].page->footprint();
    PageHandle::release(pages[i].page);
  }
  held_bytes_ -= bytes;
}

}  // namespace tidemark
