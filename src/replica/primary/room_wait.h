// How long commits wait for room on the disk before they are refused. Checkpoints, the cleaner, pins and
// transfers all give some back, but not at once. For one thread.
#pragma once

#include "io/environment.h"
#include "store/store.h"

namespace tidemark {

class RoomWait {
 public:
  explicit RoomWait(Clock& clock) : clock_(clock) {}

  // Begins a wait, or says whether it is worth going on with.
  bool goes_on(const StoreStats& stats) {
    const Instant now = clock_.now();
    // A client that keeps asking for too much must not hold up the others each time.
    if (refused_ && now - *refused_ < kAfterRefusal) return give_up(now);
    if (!began_) began_ = progressed_ = now;
    if (std::exchange(written_, stats.bytes_written) != stats.bytes_written) progressed_ = now;
    return (now - progressed_ < kWithoutProgress && now - *began_ < kLongest) || give_up(now);
  }
  // The commits have been written.
  void end() { began_.reset(); }

 private:
  static constexpr Duration kWithoutProgress = std::chrono::milliseconds(500);
  static constexpr Duration kLongest = std::chrono::seconds(5);
  static constexpr Duration kAfterRefusal = std::chrono::milliseconds(500);

  bool give_up(Instant now) {
    refused_ = now;
    began_.reset();
    return false;
  }

  Clock& clock_;
  std::optional<Instant> began_;
  Instant progressed_;
  std::optional<Instant> refused_;
  uint64_t written_ = 0;
};

}  // namespace tidemark
