#include "store/disk/free_space.h"

namespace tidemark {
namespace {

// Making many holes at once holds up the log's syncs.
constexpr size_t kHolesPerCall = 64;

}  // namespace

FreeSpace::FreeSpace(File& file, Health& health, FileLayout layout, const SegmentSet& used,
                     std::function<void(Segment)> forget)
    : file_(file),
      health_(health),
      layout_(layout),
      forget_(std::move(forget)),
      file_bytes_(file.size()),
      busy_(used) {
  for (Segment segment = 0; layout_.segment(segment).offset < file_bytes_; ++segment) {
    if (!used.contains(segment)) spare_.insert(segment);
  }
}

Segment FreeSpace::take(Generation made) {
  const std::lock_guard no_shrinking(shrink_mutex_);
  const std::lock_guard lock(mutex_);
  // One that still occupies the disk comes first, so that a full disk is no obstacle.
  const Segment segment = spare_.size() != 0 ? spare_.first() : busy_.first_absent();
  if (layout_.segment(segment).end() > FileLayout::kLargestFile)
    fail(Code::kNoSpace, "the data file has reached its limit of {} TiB", FileLayout::kLargestFile >> 40);
  busy_.insert(segment);
  unsettled_.insert(segment);
  if (spare_.contains(segment)) spare_bytes_ -= occupied(segment);
  spare_.erase(segment);
  unreturnable_.erase(segment);
  if (segment >= made_.size()) made_.resize(segment + 1);
  made_[segment] = made;
  return segment;
}

void FreeSpace::set_made(Segment segment, Generation made) {
  const std::lock_guard lock(mutex_);
  made_.at(segment) = made;
}

void FreeSpace::take_all(const SegmentSet& segments) {
  const std::lock_guard lock(mutex_);
  busy_.insert(segments);
  unsettled_.insert(segments);
  segments.for_each(
      [&](Segment segment) { spare_bytes_ -= spare_.contains(segment) ? occupied(segment) : 0; });
  spare_.erase(segments);
  unreturnable_.erase(segments);
}

void FreeSpace::settle(const SegmentSet& segments) {
  const std::lock_guard lock(mutex_);
  unsettled_.erase(segments);
}

std::vector<RetiredSegment> FreeSpace::retire_all_but(const SegmentSet& needed) {
  SegmentSet unneeded = settled();
  unneeded.erase(needed);
  std::vector<RetiredSegment> retired;
  const std::lock_guard lock(mutex_);
  retired_.insert(unneeded);
  unneeded.for_each(
      [&](Segment segment) { retired.push_back({segment, segment < made_.size() ? made_[segment] : 0}); });
  return retired;
}

void FreeSpace::release(Segment segment) {
  forget_(segment);
  const std::lock_guard lock(mutex_);
  TIDEMARK_CHECK(busy_.contains(segment));
  unsettled_.erase(segment);
  retired_.erase(segment);
  busy_.erase(segment);
  spare_.insert(segment);
  spare_bytes_ += occupied(segment);
}

bool FreeSpace::shrink(uint64_t spare) {
  const std::lock_guard no_taking(shrink_mutex_);
  std::unique_lock lock(mutex_);
  const uint64_t returnable = spare_.size() - unreturnable_.size();
  if (returnable <= spare + (spare == 0 ? 0 : busy_.size() / 64)) return false;
  // The lowest are taken first, so those are the ones to keep.
  SegmentSet surplus = spare_;
  const SegmentSet unreturnable = unreturnable_;
  Segment end = busy_.end();
  lock.unlock();
  for (uint64_t kept = 0; kept < spare && surplus.size() != 0; ++kept) {
    end = std::max(end, surplus.first() + 1);
    surplus.erase(surplus.first());
  }

  SegmentSet returned;
  SegmentSet refused;
  size_t holes = 0;
  health_.attempt(Health::Writer::kPages, [&] {
    if (const uint64_t bytes = layout_.segment(end).offset; bytes < file_bytes_) {
      file_.truncate(bytes);
      file_bytes_ = bytes;
    }
    surplus.for_each([&](Segment segment) {
      if (segment < end && (unreturnable.contains(segment) || ++holes > kHolesPerCall)) return;
      const Extent extent = layout_.segment(segment);
      (segment >= end || file_.discard(extent.offset, extent.size) ? returned : refused).insert(segment);
    });
  });
  lock.lock();
  returned.for_each([&](Segment segment) { spare_bytes_ -= set_occupied(segment, 0); });
  spare_.erase(returned);
  unreturnable_.erase(returned);
  // Where there can be no holes, these are the only room that a delete makes.
  refused.for_each([&](Segment segment) {
    spare_bytes_ += layout_.segment(segment).size - set_occupied(segment, layout_.segment(segment).size);
  });
  unreturnable_.insert(refused);
  return holes > kHolesPerCall;
}

void FreeSpace::keep_only(Segment segment, const SegmentSet& blocks) {
  const uint64_t block = layout_.block_bytes();
  const Extent whole = layout_.segment(segment);
  for (uint64_t start = whole.offset, end = start; start < whole.end(); start = end += block) {
    while (end < whole.end() && !blocks.contains(end / block)) end += block;
    if (end > start) health_.attempt(Health::Writer::kPages, [&] { file_.discard(start, end - start); });
  }
  const std::lock_guard lock(mutex_);
  set_occupied(segment, 0);
}

bool FreeSpace::may_hold(Segment segment) const {
  const std::lock_guard lock(mutex_);
  return busy_.contains(segment);
}

void FreeSpace::note_written(Extent written) {
  const std::lock_guard lock(mutex_);
  file_bytes_ = std::max<uint64_t>(file_bytes_, written.end());
  const Segment segment = layout_.segment_at(written.offset);
  if (!unsettled_.contains(segment)) return;
  set_occupied(segment, std::max(occupied(segment), written.end() - layout_.segment(segment).offset));
}

uint64_t FreeSpace::occupied(Segment segment) const {
  return segment < occupied_.size() ? occupied_[segment] : 0;
}

uint64_t FreeSpace::set_occupied(Segment segment, uint64_t bytes) {
  if (segment >= occupied_.size()) occupied_.resize(segment + 1);
  return std::exchange(occupied_[segment], static_cast<uint32_t>(bytes));
}

SegmentSet FreeSpace::taken() const {
  const std::lock_guard lock(mutex_);
  SegmentSet taken = busy_;
  taken.erase(retired_);
  return taken;
}

SegmentSet FreeSpace::settled() const {
  const std::lock_guard lock(mutex_);
  SegmentSet settled = busy_;
  settled.erase(unsettled_);
  settled.erase(retired_);
  return settled;
}

SegmentSet FreeSpace::retired() const {
  const std::lock_guard lock(mutex_);
  return retired_;
}

std::map<Segment, uint64_t> FreeSpace::measure_retired() {
  std::map<Segment, uint64_t> sizes;
  {
    const std::lock_guard lock(mutex_);
    retired_.for_each([&](Segment segment) { sizes[segment] = occupied(segment); });
  }
  uint64_t hole = 0;
  for (auto& [segment, bytes] : sizes) {
    if (bytes != 0) continue;
    const Extent extent = layout_.segment(segment);
    if (hole <= extent.offset) hole = file_.next_hole(extent.offset);
    bytes = std::min(hole, extent.end()) - extent.offset;
  }
  return sizes;
}

uint64_t FreeSpace::spare_bytes() const {
  const std::lock_guard lock(mutex_);
  return spare_bytes_;
}

}  // namespace tidemark
