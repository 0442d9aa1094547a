#include "support/sim_file.h"

#include <algorithm>

namespace tidemark {
namespace {

uint64_t sectors_for(uint64_t bytes) { return (bytes + SimFile::kSector - 1) / SimFile::kSector; }

void overwrite(std::string& to, uint64_t offset, Bytes bytes) {
  if (to.size() < offset + bytes.size()) to.resize(offset + bytes.size());
  bytes.copy(to.data() + offset, bytes.size());
}

}  // namespace

uint64_t SimFile::part_that_fits(uint64_t offset, uint64_t size, uint64_t room) const {
  for (uint64_t sector = offset / kSector; sector < sectors_for(offset + size); ++sector) {
    if (sector < allocated_.size() && allocated_[sector]) continue;
    if (room < kSector) return std::max(sector * kSector, offset) - offset;
    room -= kSector;
  }
  return size;
}

void SimFile::write(uint64_t offset, Bytes bytes) {
  if (bytes.empty()) return;
  overwrite(cached_, offset, bytes);
  const uint64_t first = offset / kSector;
  const uint64_t end = sectors_for(offset + bytes.size());
  mark(first, end, true);
  // The kernel writes whole sectors, so the neighbouring bytes go along.
  unsynced_.push_back(
      {Change::Kind::kWrite, first * kSector, cached_.substr(first * kSector, (end - first) * kSector)});
}

void SimFile::truncate(uint64_t size) {
  cached_.resize(size);
  mark(sectors_for(size), allocated_.size(), false);
  unsynced_.push_back({Change::Kind::kResize, size, {}});
}

void SimFile::discard(uint64_t offset, uint64_t size) {
  if (offset >= cached_.size()) return;
  size = std::min(size, cached_.size() - offset);
  write(offset, std::string(size, '\0'));
  mark(sectors_for(offset), (offset + size) / kSector, false);
}

void SimFile::lose_last_write() {
  Change& last = unsynced_.back();
  const uint64_t end = last.offset + last.bytes.size();
  last = {Change::Kind::kWrite, end, {}};  // the file still grows
}

void SimFile::misdirect_last_write(SeededRandom& random) {
  std::string bytes = unsynced_.back().bytes;
  lose_last_write();
  const uint64_t offset = random.below(sectors_for(cached_.size() - bytes.size() + 1)) * kSector;
  unsynced_.push_back({Change::Kind::kWrite, offset, std::move(bytes)});
}

void SimFile::rot(uint64_t offset, SeededRandom& random) {
  const auto bits = static_cast<char>(random.between(1, 255));
  if (offset < cached_.size()) cached_[offset] ^= bits;
  if (offset < medium_.size()) medium_[offset] ^= bits;
}

void SimFile::sync() {
  for (const Change& change : unsynced_) apply(change, medium_);
  unsynced_.clear();
}

void SimFile::sync_partly(double chance, SeededRandom& random) {
  constexpr double kTearChance = 0.05;
  for (const Change& change : unsynced_) {
    if (change.kind == Change::Kind::kResize) {
      if (random.chance(chance)) apply(change, medium_);
      continue;
    }
    // The size can reach the medium without the bytes.
    if (random.chance(chance)) overwrite(medium_, change.offset + change.bytes.size(), {});
    for (uint64_t at = 0; at < change.bytes.size(); at += kSector) {
      if (!random.chance(chance)) continue;
      Bytes sector = Bytes(change.bytes).substr(at, kSector);
      if (chance < 1 && random.chance(kTearChance)) sector = sector.substr(0, random.below(sector.size()));
      overwrite(medium_, change.offset + at, sector);
    }
  }
  unsynced_.clear();
}

void SimFile::evict() {
  cached_ = medium_;
  for (const Change& change : unsynced_) apply(change, cached_);
  mark(sectors_for(cached_.size()), allocated_.size(), false);
}

std::string SimFile::uncached(uint64_t offset, uint64_t size) const {
  std::string part = medium_.substr(std::min<uint64_t>(offset, medium_.size()), size);
  for (const Change& change : unsynced_) {
    const uint64_t end = std::clamp(change.offset + change.bytes.size(), offset, offset + size);
    const uint64_t start = std::clamp(change.offset, offset, end);
    part.resize(change.kind == Change::Kind::kResize ? end - offset : std::max(part.size(), end - offset));
    if (start < end)
      part.replace(start - offset, end - start, change.bytes, start - change.offset, end - start);
  }
  return part;
}

void SimFile::apply(const Change& change, std::string& to) {
  if (change.kind == Change::Kind::kResize) {
    to.resize(change.offset);
  } else {
    overwrite(to, change.offset, change.bytes);
  }
}

void SimFile::mark(uint64_t first_sector, uint64_t end_sector, bool allocated) {
  if (allocated_.size() < end_sector) allocated_.resize(end_sector);
  for (uint64_t sector = first_sector; sector < end_sector; ++sector) {
    if (allocated_[sector] == allocated) continue;
    allocated_[sector] = allocated;
    allocated_sectors_ += allocated ? 1 : -1;
  }
}

}  // namespace tidemark
