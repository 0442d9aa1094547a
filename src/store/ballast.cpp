#include "store/ballast.h"

#include <bit>

#include "io/reserve.h"
#include "store/directory.h"

namespace tidemark {
namespace {

constexpr Duration kLeastPause = std::chrono::seconds(1);
constexpr int kPausesPerProbe = 20;

}  // namespace

void Ballast::hold(uint64_t bytes, bool write_failed) {
  const std::lock_guard lock(mutex_);
  const Instant began = environment_.clock.now();
  const bool in_doubt = (write_failed || capacity_ != 0) && began >= next_probe_;
  if (!in_doubt && (capacity_ != 0 || held_ >= bytes)) return;
  // In few steps, since each is synced.
  const uint64_t kept = std::bit_ceil(bytes);
  // Only a write can tell whether there is room besides.
  const uint64_t probed = in_doubt ? 2 * kept : kept;
  Disk& disk = environment_.disk;
  const Path path = directory_ / kBallastFile;
  try {
    const auto file = disk.open(path, Open::kCreate);
    Reserve reserve(disk, path, probed);
    reserve.fill();
    const bool full = file->size() < probed;
    capacity_ = full ? occupied_by_store(disk, directory_) : 0;
    held_ = full ? 0 : kept;
    reserve.give(UINT64_MAX, *held_);
    if (!in_doubt && !full) return;
  } catch (const Error&) {
    held_.reset();
  }
  const Instant now = environment_.clock.now();
  next_probe_ = now + std::max(kLeastPause, kPausesPerProbe * (now - began));
}

void Ballast::drop() try {
  const std::lock_guard lock(mutex_);
  if (capacity_.exchange(0) == 0 && held_ == 0) return;
  const Path path = directory_ / kBallastFile;
  if (environment_.disk.exists(path)) environment_.disk.remove(path);
  held_ = 0;
} catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next call tries again
}

std::optional<uint64_t> Ballast::free_bytes() const try {
  const uint64_t capacity = capacity_;
  if (capacity == 0) return std::nullopt;
  // What a probe has taken for the moment is free.
  const uint64_t limit =
      capacity + environment_.disk.open(directory_ / kBallastFile, Open::kRead)->occupied_bytes();
  return limit - std::min(limit, occupied_by_store(environment_.disk, directory_));
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace tidemark
