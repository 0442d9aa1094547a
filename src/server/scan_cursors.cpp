#include "server/scan_cursors.h"

#include "server/protocol_limits.h"

namespace tidemark::server {
namespace {

constexpr size_t kShelfBytes = 8 * kMiB;  // in all shards
constexpr size_t kBytesPerCursor = 96;

}  // namespace

ScanCursors::ScanCursors(uint64_t random) : last_(random % (uint64_t{1} << 52)) {}

uint64_t ScanCursors::issue(std::string key) {
  const uint64_t cursor = ++last_;
  Shard& shard = shards_[cursor % kShards];
  const std::lock_guard lock(shard.mutex);
  shard.unused.add(cursor, std::move(key));
  return cursor;
}

std::string ScanCursors::key_of(uint64_t cursor) {
  if (cursor == 0) return {};
  Shard& shard = shards_[cursor % kShards];
  const std::lock_guard lock(shard.mutex);
  std::string key = shard.unused.take(cursor);
  if (key.empty()) key = shard.used.take(cursor);
  if (!key.empty()) shard.used.add(cursor, key);
  return key;
}

void ScanCursors::Shelf::add(uint64_t cursor, std::string key) {
  while (bytes_ > kShelfBytes / kShards) take(keys_.begin()->first);
  bytes_ += kBytesPerCursor + key.size();
  keys_.emplace_hint(keys_.end(), cursor, std::move(key));
}

std::string ScanCursors::Shelf::take(uint64_t cursor) {
  const auto found = keys_.extract(cursor);
  if (!found) return {};
  bytes_ -= kBytesPerCursor + found.mapped().size();
  return std::move(found.mapped());
}

}  // namespace tidemark::server
