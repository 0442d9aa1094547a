#include "store/disk/record_cache.h"

#include "base/prefetch.h"
#include "store/disk/record.h"

namespace tidemark {
namespace {

// Large enough for huge pages.
constexpr size_t kShardBytes = size_t{8} << 20;
// With two or three, the applier waits its turn among all the readers for every page.
constexpr size_t kLeastShards = 32;
// A ring maps at least this much, and a system that uses huge pages everywhere would fill it all.
constexpr size_t kSmallShardBytes = size_t{2} << 20;
// Of the file, whose records share a shard.
constexpr uint64_t kBytesPerStretch = 8 << 10;
constexpr unsigned kVersionsPerTick = 4;
// One part in so many. That notes about half as many pages as there are of level 1.
constexpr size_t kShareForChains = 128;

RecordRing::Time ticks_in(Version age) {
  if (age == RecordCache::kExpired) return RecordRing::kOldest;
  return static_cast<RecordRing::Time>(std::min<Version>(age / kVersionsPerTick, RecordRing::kOldest / 2));
}

}  // namespace

RecordCache::RecordCache(size_t most_bytes)
    : shards_(std::max(most_bytes / kShardBytes + 1, std::min(kLeastShards, most_bytes / kSmallShardBytes))) {
}

// Records that are written one after another then find their shard's gaps in the processor's cache.
RecordCache::Shard& RecordCache::shard_of(Place place) {
  const uint64_t stretch = (place >> FileLayout::kSizeBits) / kBytesPerStretch;
  return shards_[(stretch * 0x9e3779b97f4a7c15 >> 32) * shards_.size() >> 32];
}

void RecordCache::expect(Place place) {
  if (capacity_ == 0) return;
  const Shard& shard = shard_of(place);
  prefetch_memory(&shard, sizeof shard);
  shard.ring.expect(place);
}

void RecordCache::prefetch(Place place, size_t most_bytes) {
  if (capacity_ == 0) return;
  Shard& shard = shard_of(place);
  const std::lock_guard lock(shard.mutex);
  shard.ring.prefetch(place, most_bytes);
}

std::unique_lock<std::mutex> RecordCache::enter(Shard& shard) const {
  std::unique_lock lock(shard.mutex);
  shard.ring.set_time(static_cast<RecordRing::Time>(time_ / kVersionsPerTick));
  return lock;
}

bool RecordCache::find(Place place, std::string& record, bool use) {
  if (capacity_ == 0) return false;
  Shard& shard = shard_of(place);
  const auto lock = enter(shard);
  const Bytes found = shard.ring.find(place, use);
  record.assign(found);
  return !found.empty();
}

bool RecordCache::contains(Place place) {
  if (capacity_ == 0) return false;
  Shard& shard = shard_of(place);
  const std::lock_guard lock(shard.mutex);
  return shard.ring.contains(place);
}

void RecordCache::offer(Place place, Bytes record, std::optional<Version> age) {
  if (capacity_ == 0) return;
  if (!age) pass_time(1);
  Shard& shard = shard_of(place);
  const auto lock = enter(shard);
  shard.ring.offer(place, record, age ? ticks_in(*age) : RecordRing::kUnknown);
}

std::optional<Version> RecordCache::age(Place place) {
  if (capacity_ == 0) return std::nullopt;
  Shard& shard = shard_of(place);
  const auto lock = enter(shard);
  const RecordRing::Time age = shard.ring.age(place);
  return age == RecordRing::kUnknown ? std::nullopt : std::optional(Version{age} * kVersionsPerTick);
}

bool RecordCache::set_age(Place place, size_t record_bytes, Version age) {
  if (capacity_ == 0) return false;
  Shard& shard = shard_of(place);
  const auto lock = enter(shard);
  return !shard.ring.set_age(place, ticks_in(age)) && age != kExpired &&
         shard.ring.wants(record_bytes, ticks_in(age));
}

std::optional<uint64_t> RecordCache::earlier_of(Place patch) {
  if (capacity_ == 0) return std::nullopt;
  Shard& shard = shard_of(patch);
  const std::lock_guard lock(shard.mutex);
  const Bytes start = shard.ring.find_start(patch);
  return start.empty() ? std::nullopt : std::optional(earlier_record(start));
}

void RecordCache::cut(Place patch) {
  if (capacity_ == 0) return;
  Shard& shard = shard_of(patch);
  const std::lock_guard lock(shard.mutex);
  shard.ring.cut(patch, kPatchHeaderBytes);
}

void RecordCache::erase(Place place) {
  if (capacity_ == 0) return;
  Shard& shard = shard_of(place);
  const std::lock_guard lock(shard.mutex);
  shard.ring.erase(place);
}

void RecordCache::set_capacity(size_t bytes) {
  if (bytes == capacity_) return;
  capacity_ = bytes;
  chains_.resize(bytes / kShareForChains);
  bytes -= bytes / kShareForChains;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    // The rest is for its index.
    shard.ring.resize(bytes / shards_.size() / 16 * 15);
  }
}

size_t RecordCache::spare_bytes() {
  size_t bytes = 0;
  for (Shard& shard : shards_) {
    if (capacity_ == 0) break;
    const std::lock_guard lock(shard.mutex);
    bytes += shard.ring.spare_bytes();
  }
  return bytes;
}

size_t RecordCache::bytes() {
  size_t bytes = 0;
  for (Shard& shard : shards_) {
    if (capacity_ == 0) break;
    const std::lock_guard lock(shard.mutex);
    bytes += shard.ring.bytes();
  }
  return bytes;
}

}  // namespace tidemark
