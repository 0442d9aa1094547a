#include "store/disk/read_ahead.h"

namespace tidemark {
namespace {

// A cheap disk moves about this much in the time of one operation.
constexpr uint64_t kLongestGap = 40 << 10;
// A split changes three neighbours, and is no walk.
constexpr unsigned kShortestTrail = 3;
constexpr uint64_t kFirstWindow = 32 << 10;
constexpr unsigned kDoublings = 2;

}  // namespace

ReadAhead::ReadAhead(FileLayout layout, uint64_t cache_bytes)
    : layout_(layout), room_(static_cast<int64_t>(cache_bytes / 2)) {}

void ReadAhead::use_room(uint64_t bytes) {
  if (room_.load(std::memory_order_relaxed) > 0) room_ -= static_cast<int64_t>(bytes);
}

Extent ReadAhead::widen(Extent record) {
  if (room_.load(std::memory_order_relaxed) <= 0) return record;
  use_room(record.size / 4);
  const uint64_t width = std::min(kFirstWindow, layout_.segment_bytes());
  const uint64_t start = record.offset / width * width;
  return {start, (record.end() + width - 1) / width * width - start};
}

std::optional<Extent> ReadAhead::note(Extent record) {
  constexpr auto kRelaxed = std::memory_order_relaxed;
  const Segment segment = layout_.segment_at(record.offset);
  Trail& trail = trails_[segment % trails_.size()];
  const uint64_t last_end = trail.last_end.load(kRelaxed);
  const uint64_t asked_until = trail.asked_until.load(kRelaxed);
  const bool near = record.offset + kLongestGap > last_end && record.offset < last_end + kLongestGap;
  // A walk hints at records before it reads them, and threads that share it take turns.
  if (record.offset < last_end && last_end - record.offset < layout_.segment_bytes() / 4)
    return near && record.end() <= asked_until ? std::optional(Extent()) : std::nullopt;
  const unsigned length = near ? trail.length.load(kRelaxed) + 1 : 0;
  trail.last_end.store(record.end(), kRelaxed);
  trail.length.store(length, kRelaxed);
  if (length < kShortestTrail) {
    trail.asked_until.store(0, kRelaxed);
    return std::nullopt;
  }
  const uint64_t window = kFirstWindow << std::min((length - kShortestTrail) / 4, kDoublings);
  const uint64_t from = std::max(asked_until, record.offset);
  const uint64_t until = std::min(layout_.whole_blocks(from + window), layout_.segment(segment).end());
  if (record.end() + window / 4 <= asked_until || from >= until) return Extent();
  trail.asked_until.store(until, kRelaxed);
  return Extent{from, until - from};
}

}  // namespace tidemark
