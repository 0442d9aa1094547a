#include "page/slabs.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <new>
#include <ranges>
#include <utility>

namespace tidemark {
namespace {

// A descent misses the TLB at every level without huge pages. A small node does not pay for them.
constexpr size_t kPlainSlabs = 4;

uintptr_t slab_address(const void* frame) { return reinterpret_cast<uintptr_t>(frame) / Slabs::kSlabBytes; }

// Apart from the heap, whose figures would otherwise count free frames as live.
char* map_slab() {
  constexpr size_t kSize = Slabs::kSlabBytes;
  void* mapped = mmap(nullptr, 2 * kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  // The highest that is aligned, so that the next one adjoins it and the kernel joins their mappings.
  const size_t after = reinterpret_cast<uintptr_t>(mapped) % kSize;
  char* start = static_cast<char*>(mapped) + kSize - after;
  munmap(mapped, kSize - after);
  if (after > 0) munmap(start + kSize, after);
  return start;
}

}  // namespace

Slabs::~Slabs() {
  for (const Slab& slab : slabs_) munmap(slab.start, kSlabBytes);
}

void Slabs::take(std::span<void*> frames) {
  const std::lock_guard lock(mutex_);
  for (size_t index = has_free_.find_first(); !frames.empty(); index = has_free_.find_next(index)) {
    if (index >= slabs_.size()) index = grow();
    Slab& slab = draw_on(index);
    const size_t count = std::min(frames.size(), slab.free.size());
    std::ranges::copy(std::span(slab.free).last(count), frames.begin());
    slab.free.resize(slab.free.size() - count);
    frames = frames.subspan(count);
    has_free_[index] = !slab.free.empty();
  }
}

Slabs::Slab& Slabs::draw_on(size_t index) {
  Slab& slab = slabs_[index];
  if (!std::exchange(slab.advised, true) && index >= kPlainSlabs) {
    madvise(slab.start, kSlabBytes, MADV_HUGEPAGE);
  }
  slab.drawn_at = trims_;
  return slab;
}

void Slabs::give_back(std::span<void* const> frames) {
  const std::lock_guard lock(mutex_);
  for (void* frame : frames) {
    const size_t index = by_address_.at(slab_address(frame));
    slabs_[index].free.push_back(frame);
    slabs_[index].trimmed = false;
    has_free_.set(index);
  }
}

void Slabs::keep_ready(size_t frames) {
  std::vector<char*> unbacked;
  std::unique_lock<std::mutex> lock(mutex_);
  for (size_t index = has_free_.find_first(); frames > 0; index = has_free_.find_next(index)) {
    if (index >= slabs_.size()) index = grow();
    Slab& slab = draw_on(index);
    if (!std::exchange(slab.backed, true)) unbacked.push_back(slab.start);
    slab.trimmed = false;
    frames -= std::min(frames, slab.free.size());
  }
  lock.unlock();
  // It changes no byte, so others may use the frames meanwhile. Before Linux 5.14 it does nothing.
  for (char* start : unbacked) madvise(start, kSlabBytes, MADV_POPULATE_WRITE);
}

size_t Slabs::taken() {
  const std::lock_guard lock(mutex_);
  size_t frames = 0;
  for (const Slab& slab : slabs_) frames += kSlabBytes / frame_size_ - slab.free.size();
  return frames;
}

Slabs::Surplus Slabs::surplus() {
  const size_t per_slab = kSlabBytes / frame_size_;
  const size_t needed = taken() / per_slab + 1;
  Surplus surplus;
  const std::lock_guard lock(mutex_);
  for (const Slab& slab : slabs_ | std::views::drop(needed)) {
    if (slab.free.size() < per_slab) surplus.addresses_.insert(slab_address(slab.start));
  }
  return surplus;
}

bool Slabs::Surplus::holds(const void* frame) const { return addresses_.contains(slab_address(frame)); }

void Slabs::lock() {
  trim_mutex_.lock();
  mutex_.lock();
}

void Slabs::unlock() {
  mutex_.unlock();
  trim_mutex_.unlock();
}

size_t Slabs::grow() {
  Slab slab{.start = map_slab()};
  slab.free.resize(kSlabBytes / frame_size_);
  char* frame = slab.start;
  for (void*& free : slab.free | std::views::reverse) free = std::exchange(frame, frame + frame_size_);
  by_address_[slab_address(slab.start)] = slabs_.size();
  slabs_.push_back(std::move(slab));
  has_free_.resize(slabs_.size(), true);
  return slabs_.size() - 1;
}

void Slabs::trim(unsigned idle_trims) {
  const std::lock_guard trimming(trim_mutex_);
  std::unique_lock<std::mutex> lock(mutex_);
  ++trims_;
  for (size_t index = 0; index < slabs_.size(); ++index) {
    Slab& slab = slabs_[index];
    // A fuller slab is worth more as a huge page.
    const bool sparse = slab.free.size() * frame_size_ >= kSlabBytes / 2;
    if (slab.trimmed || !sparse || trims_ - slab.drawn_at <= idle_trims) continue;

    // No other thread can take the frames meanwhile, and none has to wait.
    char* const start = slab.start;
    std::vector<void*> frames = slab.free;
    slab.free.clear();
    slab.trimmed = true;
    has_free_.reset(index);
    lock.unlock();
    return_memory(start, frames);
    lock.lock();

    Slab& same = slabs_[index];  // The vector may have grown.
    same.free.insert(same.free.end(), frames.rbegin(), frames.rend());
    same.advised = same.backed = false;
    has_free_.set(index);
  }
}

void Slabs::return_memory(char* start, std::vector<void*>& frames) const {
  // Otherwise the kernel would soon fill the holes in again.
  madvise(start, kSlabBytes, MADV_NOHUGEPAGE);
  const auto system_page = static_cast<size_t>(getpagesize());
  // A hole in a huge page frees nothing until the page is split, which this advice on a part of it does.
  if (frames.size() < kSlabBytes / frame_size_) madvise(start, system_page, MADV_COLD);
  std::ranges::sort(frames);
  for (size_t i = 0; i < frames.size();) {
    const auto run_start = static_cast<size_t>(static_cast<char*>(frames[i]) - start);
    size_t run_end = run_start;
    for (; i < frames.size() && frames[i] == start + run_end; ++i) run_end += frame_size_;
    if (run_end + frame_size_ > kSlabBytes) run_end = kSlabBytes;
    const size_t from = (run_start + system_page - 1) / system_page * system_page;
    const size_t to = run_end / system_page * system_page;
    if (from < to) madvise(start + from, to - from, MADV_DONTNEED);
  }
}

}  // namespace tidemark
