#include "store/disk/read_ahead.h"

#include "io/read_pace.h"

namespace tidemark {
namespace {

// A split changes three neighbours, and is no walk.
constexpr unsigned kShortestTrail = 3;
constexpr uint64_t kFirstWindow = 32 << 10;
// It balances a cheap disk's operations against its bytes: journal/cheap-checkpoints.md.
constexpr uint64_t kAroundParents = 64 << 10;
constexpr uint64_t kLargestWindow = 128 << 10;
// A window has to stay in the system's cache until its trail has passed it, and an aged file has hundreds of
// trails. So it grows only if no more than this was asked for during the last one.
constexpr uint64_t kMostBytesBetween = 4 << 20;

}  // namespace

ReadAhead::ReadAhead(FileLayout layout, uint64_t cache_bytes)
    : layout_(layout), room_(static_cast<int64_t>(cache_bytes / 2)) {}

void ReadAhead::use_room(uint64_t bytes) {
  if (room_.load(std::memory_order_relaxed) > 0) room_ -= static_cast<int64_t>(bytes);
}

Extent ReadAhead::widen(Extent record, bool has_pointers) {
  if (room_.load(std::memory_order_relaxed) <= 0) return record;
  use_room(record.size / 4);
  const uint64_t width = std::min(has_pointers ? kAroundParents : kFirstWindow, layout_.segment_bytes());
  const uint64_t start = record.offset / width * width;
  return {start, (record.end() + width - 1) / width * width - start};
}

std::optional<Extent> ReadAhead::note(Extent record) {
  constexpr auto kRelaxed = std::memory_order_relaxed;
  const Segment segment = layout_.segment_at(record.offset);
  Trail& trail = trails_[segment % trails_.size()];
  const uint64_t last_end = trail.last_end.load(kRelaxed);
  const uint64_t asked_until = trail.asked_until.load(kRelaxed);
  const bool near =
      record.offset + kBytesPerOperation > last_end && record.offset < last_end + kBytesPerOperation;
  // A walk hints at records before it reads them, and threads that share it take turns.
  if (record.offset < last_end && last_end - record.offset < layout_.segment_bytes() / 4)
    return near && record.end() <= asked_until ? std::optional(Extent()) : std::nullopt;
  const unsigned length = near ? trail.length.load(kRelaxed) + 1 : 0;
  trail.last_end.store(record.end(), kRelaxed);
  trail.length.store(length, kRelaxed);
  if (length < kShortestTrail) {
    trail.asked_until.store(0, kRelaxed);
    trail.window.store(0, kRelaxed);
    return std::nullopt;
  }
  const uint64_t last_window = trail.window.load(kRelaxed);
  if (record.end() + last_window / 4 <= asked_until) return Extent();
  const uint64_t between = bytes_asked_.load(kRelaxed) - trail.bytes_asked_then.load(kRelaxed);
  const uint64_t window = std::clamp(between <= kMostBytesBetween ? 2 * last_window : last_window / 2,
                                     kFirstWindow, kLargestWindow);
  const uint64_t from = std::max(asked_until, record.offset);
  const uint64_t until = std::min(layout_.whole_blocks(from + window), layout_.segment(segment).end());
  if (from >= until) return Extent();
  trail.window.store(window, kRelaxed);
  trail.bytes_asked_then.store(bytes_asked_.fetch_add(until - from, kRelaxed), kRelaxed);
  trail.asked_until.store(until, kRelaxed);
  return Extent{from, until - from};
}

}  // namespace tidemark
