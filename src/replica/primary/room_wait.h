// How long commits wait for room on the disk before they are refused. Checkpoints, the cleaner, pins and
// transfers all give some back, but not at once. For one thread.
#pragma once

#include "io/environment.h"
#include "store/store.h"

namespace tidemark {

class RoomWait {
 public:
  explicit RoomWait(Clock& clock) : clock_(clock) {}

  static bool only_deletes(const Commit& commit) { return commit.count(Operation::Kind::kPut) == 0; }

  // Begins a wait, or says whether it is worth going on with.
  bool goes_on(const StoreStats& stats, bool for_delete = false) {
    const Instant now = clock_.now();
    if (!would_wait(for_delete)) return false;
    if (!began_) began_ = progressed_ = now;
    const std::pair progress(stats.bytes_written, stats.held_disk_bytes);
    if (std::exchange(progress_, progress) != progress) progressed_ = now;
    return (now - progressed_ < kWithoutProgress && now - *began_ < kLongest) || give_up(now, for_delete);
  }
  // A client that keeps asking for too much must not hold up the others each time. But a refused put says
  // nothing about a delete, which needs less.
  [[nodiscard]] bool would_wait(bool for_delete) const {
    const std::optional<Instant>& refused = for_delete ? delete_refused_ : refused_;
    return !refused || clock_.now() - *refused >= kAfterRefusal;
  }
  // Whether the store's own work brings no more room.
  [[nodiscard]] bool stalled() const { return began_ && clock_.now() - progressed_ >= kWithoutProgress / 2; }
  // Whether the commit that waits might fit once all old versions and all waste were gone. If not, no pin
  // should end for it.
  [[nodiscard]] static bool could_fit(const Store& store, const Commit& commit) try {
    // For one that the store has not tried: its record in the log, and the pages of its large values.
    uint64_t needed = commit.encoded().size();
    for (ByteReader reader(commit.encoded()); !reader.done();) {
      const Operation operation = read_operation(reader);
      if (operation.kind == Operation::Kind::kPut && operation.value.size() > Geometry::kLargestPage)
        needed += operation.value.size();
    }
    needed = std::max(needed, store.room_wanted());
    return needed - std::min(needed, store.reclaimable_bytes()) <= store.room_bytes();
  } catch (const Error&) {
    return false;  // The disk cannot be measured, and the next write will tell what is wrong.
  }
  // The commits have been written.
  void end() { began_.reset(); }

 private:
  static constexpr Duration kWithoutProgress = std::chrono::milliseconds(500);
  static constexpr Duration kLongest = std::chrono::seconds(5);
  static constexpr Duration kAfterRefusal = std::chrono::milliseconds(500);

  bool give_up(Instant now, bool for_delete) {
    refused_ = now;
    if (for_delete) delete_refused_ = now;
    began_.reset();
    return false;
  }

  Clock& clock_;
  std::optional<Instant> began_;
  Instant progressed_;
  std::optional<Instant> refused_;
  std::optional<Instant> delete_refused_;
  std::pair<uint64_t, uint64_t> progress_;
};

}  // namespace tidemark
