#include "store/disk/record_cache.h"

namespace tidemark {
namespace {

using Size = uint16_t;
constexpr size_t kTurnsAt = sizeof(Size);
constexpr size_t kRecordAt = kTurnsAt + 1;
constexpr size_t kOverhead = 48;  // of the table and the allocator
constexpr size_t kShardBytes = size_t{2} << 20;

Bytes record_in(const char* entry) { return {entry + kRecordAt, load_fixed<Size>(entry)}; }

// A miss costs one read whatever the size, so a small record is worth keeping for longer.
char turns_for(size_t size) {
  return static_cast<char>(std::clamp<size_t>(2048 / (size + kOverhead), 1, 12));
}

}  // namespace

RecordCache::RecordCache(size_t most_bytes)
    : shards_(std::clamp<size_t>(most_bytes / kShardBytes, 1, 4096)) {}

bool RecordCache::find(Place place, std::string& record) {
  if (bytes_ == 0) return false;
  Shard& shard = shard_of(place);
  const std::lock_guard lock(shard.mutex);
  const auto found = shard.entries.find(place);
  if (found == shard.entries.end()) return false;
  record.assign(record_in(found->second.get()));
  found->second[kTurnsAt] = turns_for(record.size());
  return true;
}

bool RecordCache::peek(Place place, const std::function<void(Bytes)>& use) {
  if (bytes_ == 0) return false;
  Shard& shard = shard_of(place);
  const std::lock_guard lock(shard.mutex);
  const auto found = shard.entries.find(place);
  if (found == shard.entries.end()) return false;
  use(record_in(found->second.get()));
  return true;
}

void RecordCache::insert(Place place, Bytes record) {
  if (shard_bytes_ == 0) return;
  // NOLINTNEXTLINE(*-avoid-c-arrays): see Entry
  Entry entry = std::make_unique_for_overwrite<char[]>(kRecordAt + record.size());
  store_fixed(entry.get(), static_cast<Size>(record.size()));
  entry[kTurnsAt] = static_cast<char>(turns_for(record.size()) - 1);
  record.copy(&entry[kRecordAt], record.size());
  Shard& shard = shard_of(place);
  const std::lock_guard lock(shard.mutex);
  if (!shard.entries.try_emplace(place, std::move(entry)).second) return;
  shard.bytes += record.size() + kOverhead;
  bytes_ += record.size() + kOverhead;
  shrink(shard);
}

void RecordCache::erase(Place place) {
  if (bytes_ == 0) return;
  Shard& shard = shard_of(place);
  const std::lock_guard lock(shard.mutex);
  if (const auto found = shard.entries.find(place); found != shard.entries.end()) remove(shard, found);
}

void RecordCache::erase_if(const std::function<bool(Place)>& unwanted) {
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    for (auto entry = shard.entries.begin(); entry != shard.entries.end();) {
      if (const auto here = entry++; unwanted(here->first)) remove(shard, here);
    }
  }
}

void RecordCache::set_capacity(size_t bytes) {
  const size_t each = bytes / shards_.size();
  if (shard_bytes_.exchange(each) <= each) return;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    shrink(shard);
  }
}

void RecordCache::remove(Shard& shard, Entries::iterator entry) {
  const size_t size = record_in(entry->second.get()).size() + kOverhead;
  shard.bytes -= size;
  bytes_ -= size;
  // Or the hand would start again at the top, and the rest of the table would never age.
  if (entry->first == shard.hand) {
    const auto next = std::next(entry);
    shard.hand = next == shard.entries.end() ? 0 : next->first;
  }
  shard.entries.erase(entry);
}

void RecordCache::shrink(Shard& shard) {
  if (shard.bytes <= shard_bytes_) return;
  auto hand = shard.entries.find(shard.hand);
  while (shard.bytes > shard_bytes_) {
    if (hand == shard.entries.end()) hand = shard.entries.begin();
    if (const auto here = hand++; here->second[kTurnsAt]-- == 0) remove(shard, here);
  }
  shard.hand = hand == shard.entries.end() ? 0 : hand->first;
}

}  // namespace tidemark
